#!/bin/bash
# The burst's rates at a master of 8 cores with 72 links. Run from the checkout.
D=$(mktemp -d -p "${WORK:-$PWD}"); B=${BIN:-$PWD/bin}
cat > $D/wrap <<W
#!/bin/bash
export BASTION_HISTORY_SIZE=256
case "\$*" in *"--name r1 "*) c=${C1:-0-7};; *"--name r2 "*) c=${C2:-8-12};; *) c=${C3:-13-17};; esac
exec taskset -c \$c $B/bastion "\$@"
W
chmod +x $D/wrap
timeout 125 taskset -c ${CD:-18-31} $B/bastion-lab run $(dirname $0)/burst.yaml --packed --rate ${RATE:-3} --replicas 3 --proxies ${PROXIES:-72} --bastion $D/wrap --dir $D --profiles $D/p > $D/log 2>&1
grep -E 'is master|bastion-lab:' $D/log | head -3
grep 'changes/s' $D/log | tail -6 | awk '{print $2,$7,$11,$NF}'
grep -E '^(write|read|cas) |^servers:|^drivers:|^violations|^steady_p99|failed operations' $D/log | tr -s ' '
go tool pprof -top -cum -nodecount=2000 $D/p/master.pprof 2>/dev/null > $D/top
grep -o 'Total samples = [0-9.]*s' $D/top
grep -E 'keeper\).run$|recorder\).run$|linkWriter\).run$|serveProxy$|Replica\).loop$|Pool\).work$|Replica\).fetch$|gcBgMarkWorker$|runtime.mcall$|runCompaction$|plannerJob\).run$|wire.tryWrite$' $D/top | sed 's#github.com/[a-z/0-9]*/##' | awk '{print $4,$6}'
[ -n "$KEEP" ] && cp $D/p/master.pprof $KEEP; rm -rf $D
