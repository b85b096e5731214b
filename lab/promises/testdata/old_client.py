"""Usage: old_client.py CELL CERTS DIR. See runOldPythonClient in upgrade_test.go. Any failure ends it."""

import sys

import bastion

cell, certs, directory = sys.argv[1:]
with bastion.connect(cell, certs=certs, timeout=None) as client, client.lock(f"{directory}/lock", create=True) as lock:
    for event in client.watch(f"{directory}/question"):
        # A cached read, and a listing, are at least as new as what the watcher has been told.
        question = client.read(f"{directory}/question")
        assert event.file and int(question.data) >= int(event.file.data), (question, event)
        assert "question" in [entry.name for entry in client.list(directory).entries]
        client.write(f"{directory}/answer", question.data, if_held=lock.sequencer)
