#!/usr/bin/env bash
# Builds HEAD in a checkout without tags, and installs and runs each product, by the commands of docs/installing.md.
# 'make dist-test' runs it in namespaces of its own, which have no network and take its mounts and processes with them.
set -Eeuo pipefail
[[ $$ == 1 ]] || { echo "run 'make dist-test'" >&2; exit 2; }
repository=$(realpath "$(dirname "$0")/..")
work=$(mktemp -d)
trap 'tail "$work"/*.log >&2; echo "dist-test failed at line $LINENO: $BASH_COMMAND" >&2' ERR
trap 'umount --lazy "$work" && rmdir "$work"' EXIT
mount -t tmpfs -o mode=755 tmpfs "$work"
mount -t tmpfs tmpfs /dev/shm
ip link set lo up
cd "$work"
umask 022
unset GOFLAGS "${!BASTION_@}"

step() { echo "[$SECONDS s] $1"; }

# block prints the page's block that has some text, moved to loopback.
block() { awk -v RS='```' -v text="$1" 'sub(/^sh parse\n/, "") && index($0, text) { print; found = 1 } END { if (!found) print "false" }' "$work/installing.md"; }
sed 's/10\.0\./127.0./g' "$repository/docs/installing.md" >installing.md

git init --quiet --initial-branch main checkout
git -C checkout pull --quiet --no-tags "$repository" HEAD
pip() { "$PYTHON" -m pip --quiet "$@" --no-index --no-build-isolation --root-user-action ignore; }
( # this compiles beside the build
	export GIT_ALLOW_PROTOCOL=file GIT_CONFIG_GLOBAL=$work/gitconfig
	git config --global "url.file://$work/checkout.insteadOf" https://github.com/tallowmere/bastion
	GOPROXY=file://$(go env GOMODCACHE)/cache/download
	export GOPROXY GONOPROXY=github.com/tallowmere GOSUMDB=off GOMODCACHE=$work/modules GOBIN=$work/go-bin PIP_TARGET=from-git
	export CGO_ENABLED=0 GOFLAGS=-trimpath # as dist.sh does, to share its cache
	eval "$(block 'go install')"
) >from-git.log 2>&1 &
from_git=$!

arch=$(go env GOARCH)
make -C checkout --silent dist PLATFORMS="linux/$arch"
mv checkout/dist/* .
sha256sum --check --quiet SHA256SUMS
version=$(dpkg-deb --field bastion_*.deb Version)
commit=$(git -C checkout rev-parse --short=12 HEAD)
has_version() { "$@" --version | tee version.log | grep -x "bastion version v$version-[0-9]*-$commit"; }

step "The archive is the operator's program."
tar -xf "bastion_${version}_linux_$arch.tar.gz"
operator=$work/bastion_${version}_linux_$arch
bastion() { "$operator/bastion" "$@"; }
has_version bastion
eval "$(block 'certs init')" >/dev/null

step "The package has the runbook's functions, and its manual links to the repository for what it lacks."
dpkg-deb --extract bastion_*.deb unpacked
[[ -s unpacked/usr/share/bastion/runbook.sh ]]
grep -qF '](https://github.com/tallowmere/bastion/blob/main/internal/version/README.md)' unpacked/usr/share/doc/bastion/docs/versions.md
grep -qF '](../CHANGELOG.md)' unpacked/usr/share/doc/bastion/docs/versions.md

step "The package runs a cell."
systemctl() { # enable --now UNIT
	local unit=/usr/lib/systemd/system/$3.service
	runuser -u "$(sed -n 's/^User=//p' "$unit")" -- $(sed -n 's/^ExecStart=//p' "$unit") &
}
sync() { :; }
export -f systemctl sync
machine() { # NAME IP COMMANDS; sees this machine's files, and changes none
	NAME=$1 IP=$2 ZONE=$1 PATH=/usr/sbin:/usr/bin:/sbin:/bin unshare --mount bash -exc '
		for dir in etc usr var; do
			mkdir -p $NAME/{upper,work}/$dir
			mount -t overlay overlay -o lowerdir=/$dir,upperdir=$NAME/upper/$dir,workdir=$NAME/work/$dir /$dir
		done
		mount -t tmpfs tmpfs /run
		mount -t tmpfs tmpfs /dev/shm
		eval "$1"' - "$(block 'dpkg -i bastion_'); $3" >"$1.log" 2>&1
}
for i in 1 2 3; do machine r$i 127.0.0.$i "$(block 'now bastion-replica')"; done
machine p1 127.0.1.1 "$(block 'now bastion-proxy')"
eval "$(block 'put /greeting')"
bastion certs issue app
bastion acl set /greeting --read '*' --timeout 1m
[[ $(bastion get /greeting --certs certs/app --pin --cell 127.0.1.1:7400 --timeout 1m) == hello ]]

step "Its timer's unit takes a backup, and deletes only old ones."
back_up() {
	printf 'cell: %s\ncerts: /etc/bastion/certs\n' "$BASTION_CELL" >/etc/bastion/backup.yaml
	unset "${!BASTION_@}"
	install -d -o bastion /var/lib/bastion-backups
	cd /var/lib/bastion-backups
	touch -d '15 days ago' 20000101-000000.backup mine.backup
	touch -d '13 days ago' 20000103-000000.backup
	sed -n 's/\([%$]\)\1/\1/g; s/^ExecStart=//p' /usr/lib/systemd/system/bastion-backup.service | runuser -u bastion -- sh -e
	rm mine.backup 20000103-000000.backup
	bastion verify ./* # which takes only one
}
bastion certs issue saver --role backup
machine saver - "$(declare -f back_up); back_up"
for i in 1 2 3; do
	curl -fsS --noproxy '*' --cacert certs/app/ca.crt --cert certs/app/tls.crt --key certs/app/tls.key https://127.0.0.$i:7410/metrics
done | grep '^bastion_replica_backups_sent_total 1'
unset BASTION_CERTS

step "The package is not installed where the runbook's program would hide it, and is beside a group of its name."
beside_the_runbook() {
	sed s,/usr/bin/,/usr/local/bin/, /usr/lib/systemd/system/bastion-replica.service >/etc/systemd/system/bastion-replica.service
	touch /usr/local/bin/bastion
	if dpkg -i bastion_*.deb; then false; fi
	userdel --force bastion # the other machines' processes have its id
	groupadd --force bastion
	ln -sf /usr/bin/bastion /usr/local/bin/bastion
	dpkg -i bastion_*.deb
}
bastion certs issue mixed
machine mixed - "$(declare -f beside_the_runbook); beside_the_runbook"

step "The image runs a cell."
mkdir layout
tar -xf "bastion_${version}_$arch.oci.tar" -C layout
umoci unpack --image "layout:$version" bundle
contained() { chroot --userspec "$(jq -r '.process.user | "\(.uid):\(.gid)"' bundle/config.json)" bundle/rootfs "$(jq -r '.process.args[]' bundle/config.json)" "$@"; }
has_version contained
export BASTION_CELL=127.0.0.9:7400
replica=(--cell-name image --name r1 --members "r1=$BASTION_CELL" --data /var/lib/bastion/image)
contained init "${replica[@]}"
contained serve "${replica[@]}" --http 127.0.0.9:7410 >image.log 2>&1 &
bastion put /greeting hello --timeout 1m

step "So do the manifests for Kubernetes."
source "$repository/deploy/kubernetes/cell_test.sh"

step "The wheel is a client."
python_reads() { # FOLDER
	PYTHONPATH=$1 "$PYTHON" -c '
import importlib.metadata, sys, bastion, bastion.aio
assert importlib.metadata.version("bastion-client") == sys.argv[2]
with bastion.connect(sys.argv[1]) as client:
    assert client.read("/greeting").data == b"hello"' "$BASTION_CELL" "$version"
}
PIP_TARGET=from-wheel pip install "bastion_client-$version-py3-none-any.whl"
python_reads from-wheel

step "So is the jar."
cat >Greeting.java <<'END'
class Greeting {
  public static void main(String[] args) throws Exception {
    try (var client = io.github.tallowmere.bastion.Client.builder(args[0]).connect()) {
      System.out.print(client.read("/greeting").text());
    }
  }
}
END
[[ $(java -cp "bastion-client-$version.jar" Greeting.java 127.0.0.9:7410) == hello ]]

step "So are go install and pip install, from a git URL."
wait $from_git
has_version go-bin/bastion
[[ $(go-bin/bastion get /greeting --timeout 1m) == hello ]]
python_reads from-git
step "All of them work."
