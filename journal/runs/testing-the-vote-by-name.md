# Testing the vote among host names and slow servers

An independent test of 4e127a21, for the fixes e16b2bbc, 9ccdd68b and e77a15ea, side by side with 847fe015. It ran the real programs on a very busy machine, so small differences in time mean little.

## What was run

Some 1,500 new commands, Python clients and proxies were started, across both releases. Cells had one or five replicas, with none, two hung or two dead, with and without TLS.
The addresses were `localhost`, dual-stack names, names with 2 to 15 servers, names whose answers rotate or are a changing subset, and lists of such names.
Relays held back greetings for 1.2, 2 or 3 s. Up to 60 proxies started at once. The check was the time to a first correct read, or until a proxy was ready.

## Results

No start gave a wrong answer. With a stray first behind a name, the command, the Python client and the proxy all used the right cell; at 847fe015 all three used the stray's.

With prompt servers no start failed. With two hung, nearly all took under 5 s. The exceptions:

- Python took 6 to 7 s with a name that returns one rotating address, as at 847fe015.
- In one of three bursts of 40 proxies most took 6 to 7.4 s, and a few single starts took 5.5 s. Neither came again on repeating.

With slow greetings a proxy now joins in 2 to 6.5 s, where 847fe015 did not within 20 s. Python takes up to 7 s. That is up to 4 s more than before, but by name it used to take 9 to 16 s, or fail, once greetings took 2 s.
The Go client took 5 to 12 s at 847fe015 with none hung, and now takes 6 to 17 s. There are three finds, all of availability (P10). The first two take two hung replicas:

1. **The Go client throws away a slow answer that it got by name.** Its second greeting dials the name, reaches a hung server, and fails, so it starts again. With greetings of 3 s a start took 31 s in 10 of 10, against 11 s.
   Over all orders of the name's servers it took 16 to 32 s, against 11 to 19 s. A trial patch that greets the same IP address cut the worst to 23 s.
2. **The one patient handshake can keep going to hung servers.** Well servers that greet in 1.2 s are dropped after 1 s meanwhile. Of 51 starts, 4 took 30 s or met a limit of 20 s; at 847fe015 none took over 9.2 s. This comes from the change that lets a stalled handshake give way, and not from the vote.
3. **With greetings of 2 s, commands fail at the default timeout of 10 s,** in 10 of 10 with nothing hung. At 847fe015 they took 7.6 s. With a name and two hung, greetings of 1.2 s are enough.

The fixes are better than their bugs: they end the use of a wrong cell, and cost much only where greetings take over a second.

## Leads not tried

- Whether the second find can cost a client that reconnects its session.
- Greetings whose times vary by more than a quarter, which is all that the second greeting allows. One trace showed a good answer dropped for this.
- Starts during an outage, strays in TLS, and names whose every answer is new.
