# Ordinary input that lost data

Each of these was reproduced on the real programs. The options were weighed by argument; none of the fixes is on a path whose speed matters.

## The environment overruled `--config`

With `BASTION_CELL` exported, `bastion --config staging.yaml put` wrote to production.
To let the file win would only turn the trap round, since `BASTION_CELL=staging bastion --config prod.yaml` was documented to use staging. So a command refuses if the two disagree
on what is acted on, or by whom. For the other settings the environment still wins. The cost is that a deliberate override of those now takes a flag.

A job of `bastion lock` is given the cell in its environment, and may inherit `BASTION_CONFIG`. If the two could disagree, it gets the file's settings as variables instead.

## The file was not read as YAML

The raw text of the first document was used. Now the library decodes every document and value. Values are decoded as strings, since through numbers the names `007` and `1.10` would change.
Relative paths still start at the working directory. To start them at the file's would have silently given some replicas an empty data directory.
Of 28 ways to save one file, 21 were read alike and six were refused with an error. The last failed in the trial's own quoting of its path.

## `put` stored nothing by mistake

Empty standard input is refused without `--allow-empty`. An empty argument was harder: `put /leader ""` is how scripts make a file, and `put /db "$(failed)"` looks the same.
So it may create a file, but not replace contents. That costs it one more read. Output that is cut short, and not empty, cannot be told from a value. The libraries and HTTP still store what they are given.

## Published addresses that lead nowhere

A replica's own proxy dials where the replica listens. An operator's command gives a member's published address 200 ms, and then also tries the given addresses that the cell does not know.
A proxy does so after 2.5 s without a master that a given replica has. Each checks who has answered. A tunnel to a follower still serves no `backup`, since followers do not forward an administrator's requests.
