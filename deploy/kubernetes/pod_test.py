"""Runs the container of a manifest as a kubelet would, for dist_test.sh: python3 pod_test.py MANIFEST POD.

It must have a mount namespace of its own. The image is in bundle/, and the pod's volumes in pods/POD/.
"""

import os
import subprocess
import sys
from pathlib import Path

import yaml

manifest, pod = sys.argv[1:]
*_, workload = yaml.safe_load_all(Path(manifest).read_text().replace("REPLICA", pod))
(container,) = workload["spec"]["template"]["spec"]["containers"]
root = "bundle/rootfs"
mounts = {f"pods/{pod}/{mount['name']}": mount["mountPath"] for mount in container["volumeMounts"]}
for source, target in (mounts | {"/proc": "/proc"}).items():
    os.makedirs(root + target, exist_ok=True)
    subprocess.run(["mount", "--bind", source, root + target], check=True)
for variable in container.get("env", []):
    os.environ[variable["name"]] = variable.get("value", pod).replace("$(BASTION_NAME)", pod)
os.execvp("chroot", ["chroot", "--userspec", "65532:65532", root, "/usr/bin/bastion", *container["args"]])
