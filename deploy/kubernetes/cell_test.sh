# The part of dist_test.sh that runs the manifests' containers. Each pod has a network namespace, and /etc/hosts stands in for DNS.
manifests=$repository/deploy/kubernetes
service=replicas.bastion.svc.cluster.local
grep -q '^  updateStrategy: {type: OnDelete}' "$manifests/cell.yaml" # or else the controller deletes pods whatever their health
rm -r certs
eval "$(grep '^bastion certs init' "$manifests/README.md")" >/dev/null
mount -t tmpfs tmpfs /run
mkdir -p bundle/rootfs/etc
ip link add pods up type bridge
ip address add 192.0.2.1/24 dev pods
container() { exec nsenter "--net=/run/netns/$2" unshare --mount "$PYTHON" "$manifests/pod_test.py" "$manifests/$1" "$2" >>"$2.log" 2>&1; } # MANIFEST POD

for i in 0 1 2; do
	pod=r-$i
	ip netns add $pod
	ip link add $pod up master pods type veth peer eth0 netns $pod
	printf '%s\n' "address add 192.0.2.1$i/24 dev eth0" "link set eth0 up" "link set lo up" | ip -netns $pod -batch -
	echo "192.0.2.1$i $pod.$service $service" >>bundle/rootfs/etc/hosts
	mkdir -p pods/$pod/{witness,config}
	mount -t tmpfs -o mode=3777,gid=65532 tmpfs pods/$pod/witness
	install -d -g 65532 -m 2775 pods/$pod/data
	cp "$manifests/replica.yaml" pods/$pod/config
	for secret in r-{0,1,2}; do install -D -g 65532 -m 440 -t pods/$pod/$secret certs/$secret/*; done
	(container found.yaml $pod)
done
mount --bind bundle/rootfs/etc/hosts /etc/hosts

containers=()
for pod in r-{0,1,2}; do
	container cell.yaml $pod &
	containers+=($!)
done
for pod in r-{0,1,2}; do
	curl -fs --noproxy '*' --retry 60 --retry-delay 1 --retry-all-errors --cacert certs/admin/ca.crt "https://$pod.$service:7410/readyz"
done
bastion put /greeting pods --cell $service:7400 --certs certs/admin --timeout 1m

# Without their witnesses, two of three could elect nobody.
kill -9 "${containers[@]}"
wait "${containers[@]}" 2>/dev/null || true
container cell.yaml r-0 &
container cell.yaml r-1 &
[[ $(bastion get /greeting --cell $service:7400 --certs certs/admin --timeout 1m) == pods ]]
