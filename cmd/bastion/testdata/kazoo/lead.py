"""lead.py HOSTS CERTS: leads an election in TLS, counts in /value, and prints each change of state."""
import sys
import time

from kazoo.client import KazooClient

hosts, certs = sys.argv[1:]
client = KazooClient(hosts, timeout=50, use_ssl=True, ca=f"{certs}/ca.crt", certfile=f"{certs}/tls.crt", keyfile=f"{certs}/tls.key")
client.start(45)
client.add_listener(lambda state: print(state, flush=True))


def lead() -> None:
    print("leading", flush=True)
    counter = client.Counter("/value")
    while True:
        time.sleep(0.05)
        counter += 1


client.Election("/election").run(lead)
