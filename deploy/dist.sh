#!/usr/bin/env bash
# Builds all that docs/installing.md lists into dist/, for the platforms given as OS/ARCH. 'make dist' runs it.
set -euo pipefail
cd "$(dirname "$0")/.."
umask 022

version=$(sed -n 's/^const Number = "\(.*\)"$/\1/p' internal/version/version.go)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
out=$work/dist
mkdir "$out"

pack() { tar --owner=0 --group=0 --numeric-owner --sort=name "$@"; }

manual() { # FOLDER; a link to a file that is not in it leads to the repository
	cp -r README.md CHANGELOG.md KNOWN_ISSUES.md docs "$1"
	for page in README.md CHANGELOG.md KNOWN_ISSUES.md docs/*.md; do
		from=$(dirname "$page") to=$1 perl -pe 's{\]\(\K[^)#]+}{
			my $file = "$ENV{from}/$&";
			-e $file && !-e "$ENV{to}/$file" ? "https://github.com/tallowmere/bastion/blob/main/" . $file =~ s,^(\.|docs/\.\.)/,,r : $&
		}ge' "$page" >"$1/$page"
	done
}

archive() { # PROGRAM OS ARCH
	local name=bastion_${version}_$2_$3
	install -D "$1" "$work/$name/bastion"
	install -D -m 644 -t "$work/$name/deploy" deploy/bastion-* deploy/{README.md,alerts.yml,dashboard.json,runbook.sh}
	install -D -m 644 -t "$work/$name/deploy/kubernetes" deploy/kubernetes/*.{md,yaml}
	manual "$work/$name"
	pack -czf "$out/$name.tar.gz" -C "$work" "$name"
}

debian_package() { # PROGRAM ARCH
	local root=$work/debian-$2
	install -D "$1" "$root/usr/bin/bastion"
	install -D -m 644 -t "$root/usr/lib/systemd/system" deploy/bastion-*
	sed -i 's,/usr/local/bin/,/usr/bin/,' "$root"/usr/lib/systemd/system/*
	install -D -m 644 -t "$root/usr/share/bastion" deploy/{README.md,alerts.yml,dashboard.json,runbook.sh}
	install -d "$root/usr/share/doc/bastion"
	manual "$root/usr/share/doc/bastion"
	install -d "$root/etc/bastion/certs"
	install -D -t "$root/DEBIAN" deploy/debian/{preinst,postinst,prerm,postrm}
	sed "s/@VERSION@/$version/; s/@ARCH@/$2/; s/@SIZE@/$(du -sk "$root" | cut -f1)/" deploy/debian/control >"$root/DEBIAN/control"
	dpkg-deb --root-owner-group -Zgzip -z6 --build "$root" "$out" >/dev/null
}

image() { # PROGRAM ARCH
	local dir=$work/image-$2 user=65532
	local image=$dir/layout:$version
	install -D "$1" "$dir/root/usr/bin/bastion"
	install -d -m 1777 "$dir/root/tmp"
	install -d -m 700 "$dir/root/var/lib/bastion"
	pack -cf "$dir/layer.tar" -C "$dir/root" --exclude var/lib/bastion tmp usr var
	pack -rf "$dir/layer.tar" -C "$dir/root" --owner=$user --group=$user var/lib/bastion
	umoci init --layout "$dir/layout"
	umoci new --image "$image"
	umoci raw add-layer --image "$image" "$dir/layer.tar"
	umoci config --image "$image" --os linux --architecture "$2" --config.entrypoint /usr/bin/bastion --config.user $user:$user \
		--config.workingdir /var/lib/bastion --config.volume /var/lib/bastion --config.label "org.opencontainers.image.version=$version"
	umoci gc --layout "$dir/layout"
	pack -cf "$out/bastion_${version}_$2.oci.tar" -C "$dir/layout" oci-layout index.json blobs
}

wheel() {
	mkdir "$work/python" # a build writes beside its source
	cp -r clients/python/{bastion,pyproject.toml,README.md} "$work/python"
	"$PYTHON" -m pip wheel --quiet --no-index --no-build-isolation --no-deps --wheel-dir "$out" "$work/python"
}

wheel
clients/java/build.sh "$out"
for platform; do
	os=${platform%/*}
	arch=${platform#*/}
	CGO_ENABLED=0 GOOS=$os GOARCH=$arch go build -trimpath -buildvcs=auto -o "$work/bastion" ./cmd/bastion
	archive "$work/bastion" "$os" "$arch"
	if [[ $os == linux ]]; then
		debian_package "$work/bastion" "$arch"
		image "$work/bastion" "$arch"
	fi
done
(cd "$out" && sha256sum bastion* >SHA256SUMS)
rm -rf dist
mv "$out" dist
ls dist
