# What a busy master waits for

## The question for several machines

On one machine a packed `region` at the rates of scale 1 falls seconds behind, and its drivers are late too. The master then uses 2.6 cores, and its coordinator a third of one.
Is the master the limit, or the drivers beside it? To tell, the three replicas get a machine each, and the packed drivers five others.

It was the master. After each group of changes the same question is open again, and gets one more run.
