"""A pytest plugin that points kazoo's own tests at $ZOOKEEPER, in place of the servers that they would start."""
import os
from types import SimpleNamespace

from kazoo.testing import harness

server = SimpleNamespace(address=os.environ["ZOOKEEPER"], running=True)
harness.get_global_cluster = lambda: [server]
