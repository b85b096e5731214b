# The steps of the jobs in docs/runbook.md, for bash to source. They need the variables that its first section sets.
#
# An operator's shell goes on after a command has failed, so each joins its steps with &&.
# Whatever is sent to a machine is synced, and then renamed into place, so that a power cut leaves either the old file or the new.
# A file of settings is read and changed only by 'bastion config', and a unit that somebody has changed is left alone.

declare -gA IP ZONE

on() { ssh "root@${IP[$1]:-$1}" "$2"; } # MACHINE_OR_HOST COMMANDS
members() { for r in $REPLICAS; do echo "$r=${IP[$r]}:7400"; done | paste -sd,; }
addresses() { members | sed 's/[^,]*=//g'; }
ready() {
  curl -fs --retry 60 --retry-delay 1 --retry-all-errors --cacert certs/admin/ca.crt "https://${IP[$1]}:7410/readyz" ||
    { echo "$1 is not ready" >&2; false; }
}

each() { # COMMAND MACHINE...; tries them all, and fails if any did
  local machine failed=
  for machine in "${@:2}"; do $1 $machine || failed+=" $machine"; done
  [[ -z $failed ]] || { echo "$1 failed on$failed" >&2; false; }
}

send() { # MACHINE FOLDER OWNER; unpacks the archive on standard input
  on $1 "cd $2 && rm -rf .new && mkdir .new && tar -xo -C .new && chown $3: .new/* && sync .new/* && mv .new/* . && sync ."
}
send_text() { # MACHINE FILE; one that is there keeps its owner and mode, and any link to it
  on $1 "f=\$(realpath -m $2) && { test ! -e \"\$f\" || cp -p \"\$f\" \"\$f.new\"; } &&
    cat >\"\$f.new\" && sync \"\$f.new\" && mv \"\$f.new\" \"\$f\" && sync \"\${f%/*}\""
}
send_unit() { # MACHINE UNIT; UNIT.shipped is as it was last sent, which shows whether it has been changed there
  local unit=/etc/systemd/system/$2 changed
  changed=$(on $1 "test ! -e $unit || cmp -s $unit $unit.shipped || cmp -s - $unit || echo yes" <deploy/$2) || return
  if [[ -z $changed ]]
  then send_text $1 $unit <deploy/$2 || return
  else echo "$1:$unit has been changed there, so it stays as it is; this release's is beside it, as $2.shipped" >&2
  fi
  send_text $1 $unit.shipped <deploy/$2
}
send_program() { # where the package's program runs, it replaces that: any other would hide the next package's
  local packaged
  packaged=$(on $1 'test ! -e /usr/lib/systemd/system/bastion-replica.service ||
    { test -e /usr/local/bin/bastion && test ! -L /usr/local/bin/bastion; } || echo yes') || return
  [[ -z $packaged ]] || { tar -c -C bin bastion | send $1 /usr/bin root; return; }
  tar -c -C bin bastion | send $1 /usr/local/bin root &&
    send_unit $1 bastion-replica.service && send_unit $1 bastion-proxy.service &&
    on $1 'systemctl daemon-reload && { id bastion >/dev/null 2>&1 || useradd --system --shell /bin/false bastion; }' &&
    on $1 'mkdir -p /etc/bastion/certs /var/lib/bastion && chown bastion: /var/lib/bastion && sync /etc/{,bastion} /var/lib/{,bastion}'
}
send_certs() { # the key goes first: it has its certificate with it, so a server can start if this is cut short
  tar -c -C certs/$1 --exclude tls.crt . | send $1 /etc/bastion/certs bastion &&
    tar -c -C certs/$1 tls.crt | send $1 /etc/bastion/certs bastion
}
stem() { sed -E 's/\.[0-9]+$//' <<<$1; } # CELL_NAME; prints it without its incarnation
certified() { # prints the cell's name in the certificates, which a restore does not change
  grep -v ^- certs/admin/tls.crt | base64 -d | LC_ALL=C grep -aom1 'bastion://[^/]*' | sed -n '1s,.*/,,p' | grep .
}
config_of() { on $1 "test ! -e /etc/bastion/$2.yaml || base64 /etc/bastion/$2.yaml"; } # MACHINE ROLE; in base64, since a variable cannot hold every file
setting() { # MACHINE ROLE NAME; prints it, if the machine's file has it
  local config
  config=$(config_of $1 $2) || return
  base64 -d <<<$config | bastion config get - $3 || { echo "that is in $1:/etc/bastion/$2.yaml" >&2; false; }
}
edited() { # CONFIG NAME=VALUE...; prints it with those changes, in base64 too
  (set -o pipefail && base64 -d <<<$1 | bastion config edit - "${@:2}" | base64)
}
configure() { # MACHINE ROLE NAME=VALUE...; changes only those
  local had config
  had=$(config_of $1 $2) && config=$(edited "$had" "${@:3}") || { echo "$1:/etc/bastion/$2.yaml cannot be changed" >&2; return 1; }
  [[ $config == "$had" ]] || base64 -d <<<$config | send_text $1 /etc/bastion/$2.yaml
}
of_process() { # MACHINE ROLE COMMANDS; runs them on $process, the server's folder in /proc, unless it is stopped
  on $1 "pid=\$(systemctl show --property MainPID --value bastion-$2) && process=/proc/\$pid && { test ! -e \$process/exe || { $3; }; }"
}
heeds_file() { # MACHINE ROLE NAME...; fails if its server runs, and a flag or a variable takes the place of the file for one of those
  local given name variable
  given=$(of_process $1 $2 'echo runs; cat $process/{cmdline,environ} | tr "\0" "\n" | grep -aE "^(--|BASTION_)|[.]yaml$" || true') || return
  [[ -n $given ]] || return 0
  grep -qE "/etc/bastion/$2[.]yaml$" <<<$given || { echo "on $1, run bastion-$2 with --config /etc/bastion/$2.yaml" >&2; return 1; }
  for name in "${@:3}"; do
    variable=BASTION_$(tr a-z- A-Z_ <<<$name)
    ! grep -qE -- "^(--$name(=|$)|$variable=.)" <<<$given ||
      { echo "on $1, bastion-$2 is given --$name or $variable: move that from its unit to /etc/bastion/$2.yaml, and restart it" >&2; return 1; }
  done
}
replica_heeds_file() { heeds_file $1 replica cell-name name members data; }
proxy_heeds_file() { heeds_file $1 proxy cell; }
cells_of() { # MACHINE...; prints the cells that they have had, and those that were founded from here, each with where it was found
  local machine folders configured name
  for machine; do
    folders=$(on $machine 'test -e /var/lib/bastion || exit 0
      cd /var/lib/bastion && names=$(ls) && for name in $names; do # a link to an empty directory is a place for the next
        test -L "$name" && test -n "$(find "./$name/" -maxdepth 0 -empty)" || echo "$name"
      done') &&
      configured=$(setting $machine replica cell-name) ||
      { echo "$machine does not answer, or its settings cannot be read" >&2; return 1; }
    for name in $(grep -xE "$(stem $CELL)(\.[0-9]+){0,2}" <<<$folders); do echo "$name in $machine:/var/lib/bastion"; done
    [[ -z $configured ]] || echo "$configured in $machine:/etc/bastion/replica.yaml"
  done
  [[ ! -e founded ]] || sed 's/$/ in founded/' founded
}
incarnation() { printf '%s\n' .0 "$@" | sed -nE 's/.*\.(0|[1-9][0-9]{0,4})$/\1/p' | awk '$1 <= 32767' | sort -n | tail -1; } # WORD...; the highest
copy_config() { # MACHINE; gives a new replica another's settings, with its own address and zone
  local other config
  for other in $REPLICAS; do config=$(config_of $other replica) && [[ -n $config ]] && break; done
  [[ -z $config || -n ${ZONE[$1]} || -z $(setting $other replica zone) ]] || { echo "$other has a zone, so give $1 one: ZONE[$1]=NAME" >&2; return 1; }
  config=$(edited "$config" members= witness-dir=) &&
    config=$(base64 -d <<<$config | sed -E "s/\b${IP[$other]//./\\.}\b/${IP[$1]}/g" | base64) &&
    config=$(edited "$config" cell-name=$CELL name=$1 members=$(members) data=/var/lib/bastion/$CELL certs=/etc/bastion/certs "zone=${ZONE[$1]}") &&
    base64 -d <<<$config | send_text $1 /etc/bastion/replica.yaml
}
send_config() { # changes only the cell and its members, and never takes a machine back to an earlier cell
  local had config cell http changes=(cell-name=$CELL name=$1 members=$(members))
  had=$(cells_of $1) && config=$(config_of $1 replica) && heeds_file $1 replica cell-name name members || return
  (( $(incarnation $had) <= $(incarnation $CELL) )) ||
    { printf '%s\n' "$had" "one of those is a later cell than $CELL; correct CELL, or move away what is no cell's" >&2; return 1; }
  { [[ -n $config ]] || copy_config $1; } && cell=$(setting $1 replica cell-name) && http=$(setting $1 replica http) || return
  [[ $cell == "$CELL" ]] || changes+=(data=/var/lib/bastion/$CELL)
  [[ -n $http ]] || changes+=(http=${IP[$1]}:7410)
  configure $1 replica "${changes[@]}"
}
enable_unit() { on $1 "systemctl enable --now $2 && sync /etc/systemd/system/{,multi-user.target.wants}"; } # MACHINE UNIT
AS_REPLICA='runuser -u bastion -- bastion --config /etc/bastion/replica.yaml'

stop_replica() { # it stays stopped if the machine restarts
  on $1 'systemctl disable bastion-replica && sync $(find /etc/systemd/system -type d) && systemctl stop bastion-replica'
}
stop_all() { each stop_replica $REPLICAS; }
is_stopped() {
  [[ $(on $1 'systemctl is-active bastion-replica') =~ ^(inactive|failed)$ ]] || { echo "$1 runs a replica, or does not answer" >&2; false; }
}
cell_answers() { # fails unless the cell that answers is CELL
  local shown=$(bastion status --cell $(addresses))
  echo "$shown" && [[ $shown == "cell $CELL: "* ]] || { echo "$CELL is not the cell that answers" >&2; false; }
}
unused() { # CELL_NAME [FOLDER...]; fails if an earlier job has used any of these names, or as high an incarnation
  local folder had last
  for folder in "${@:2}"; do [[ ! -e $folder ]] || { echo "$folder is from an earlier job; move it away" >&2; return 1; }; done
  [[ $(stem $1) == "$1" ]] || (( $(incarnation $1) > 0 )) || { echo "the number in $1 must be from 1 to 32767" >&2; return 1; }
  had=$(cells_of $REPLICAS) && last=$(incarnation $CELL $had) || return
  [[ $'\n'$had != *$'\n'"$1 "* ]] && (( last == 0 || $(incarnation $1) > last )) ||
    { printf '%s\n' "$had" "there has been a cell called $1, or a later one; only a restore with a number above $last may follow it" >&2; false; }
}
data_of() { # MACHINE; prints where in /var/lib/bastion its data is, since the jobs that found a cell look nowhere else
  local config dir
  config=$(config_of $1 replica) && replica_heeds_file $1 && dir=$(setting $1 replica data) || return
  [[ -n $config ]] || { echo $CELL; return; }
  [[ -n $dir ]] || { echo "say where the data is in $1:/etc/bastion/replica.yaml, as in 'data: /var/lib/bastion/$CELL'" >&2; return 1; }
  dir=$(on $1 'realpath -sm --relative-base=/var/lib/bastion -- "$(cat)"' <<<$dir) || return
  [[ $dir == "$CELL" || $dir != /* && $dir != . && $dir == "$(printf %q "$dir")" ]] && echo $dir ||
    { echo "mount or link $dir at /var/lib/bastion/$CELL on $1, and put 'data: /var/lib/bastion/$CELL' in its replica.yaml" >&2; false; }
}
has_room() { # CELL_NAME MACHINE; fails if that cell would be on another disk than the old one, with no room for as much
  local data
  data=$(data_of $2) || return
  on $2 "test -e /var/lib/bastion/$data || exit 0
    cd /var/lib/bastion && test ! -L $1 && test \"\$(stat -Lc %d $data)\" != \"\$(stat -Lc %d .)\" || exit 0
    test \"0\$(du -sk $data/ | cut -f1)\" -le \$(df -k --output=avail . | tail -1)" ||
    { echo "$2 has too little room in /var/lib/bastion: link an empty directory of the user bastion, on a larger disk, at /var/lib/bastion/$1" >&2; false; }
}
has_free() { # BYTES CELL_NAME MACHINE; fails unless so many are free where that cell's data would go
  local free
  free=$(on $3 "cd /var/lib/bastion && { test ! -d $2 || cd $2; } && df -k --output=avail . | tail -1") || return
  (( free >= $1 / 1024 )) || { echo "$3 has $((free / 1024)) MiB free for /var/lib/bastion/$2, and needs $(($1 / 1048576 + 1))" >&2; false; }
}
fits() { # FILE CELL_NAME; fails if the backup is bad, or that cell would start too far over its cap to make a lock
  local summary room
  summary=$(bastion verify $1 --json) || return
  [[ $OVER_CAP != yes ]] || return 0
  room=$(sed -n 's/.*"room": *\([0-9]*\).*/\1/p' <<<$summary)
  room=${room:-$(wc -c <$1)} # the command of an earlier release does not say
  each "has_free $((room)) $2" $REPLICAS || {
    echo "the new cell could make no file, lock or election. Make room there, or link an empty directory of the user bastion, on a larger disk, at /var/lib/bastion/$2."
    echo "Or set OVER_CAP=yes to restore now, and afterwards move the old cell's data to another disk: the cap follows within seconds."
    false
  } >&2
}
have_one_release() { # founders that differ in their cell versions would never agree
  local releases
  releases=$(for r in $REPLICAS; do echo "$r: $(on $r 'bastion --version' | grep -o 'cell versions [0-9-]*')"; done)
  (( $(cut -d' ' -f2- <<<$releases | sort -u | wc -l) == 1 )) ||
    { printf '%s\n' "$releases" "first give every replica the newest of those, with: each send_program \$REPLICAS" >&2; false; }
}
may_restore() { # CELL_NAME [FOLDER...]
  [[ ! -s unfinished ]] || { only_finish; return; }
  local base=$(stem $CELL) signed
  signed=$(certified) || { echo "certs/admin has no certificate" >&2; return 1; }
  [[ $base. == "$signed".* ]] || base=$signed # the number may be part of the name that the certificates are for
  [[ $1 == "$base.$(incarnation $1)" ]] || { echo "the new cell's name must be $base, a dot and a number from 1 to 32767" >&2; return 1; }
  unused "$@" && each "has_room $1" $REPLICAS && have_one_release
}
record_cell() { echo $CELL >>founded && sync founded .; }
restore_all() { # FILE CELL_NAME; founds and starts that cell, and sets CELL
  local over_cap=
  [[ $OVER_CAP != yes ]] || over_cap=--over-cap
  may_restore $2 && fits $1 $2 && each is_stopped $REPLICAS && CELL=$2 && record_cell || return
  for r in $REPLICAS; do # a replica that is stopped after it has the new configuration can never serve the old cell again
    send_config $r && is_stopped $r && on $r "$AS_REPLICA restore - --replace --incarnation $(incarnation $CELL) $PLAN${over_cap:+ $over_cap}" <$1 || return
  done
  echo $CELL >unfinished && sync unfinished . && finish_restore
}
start_replica() { enable_unit $1 bastion-replica; }
redirect_proxy() { # gives it the members' addresses in place of any earlier ones; the cell's id, host names and tunnels stay
  local had identity others
  proxy_heeds_file $1 && had=$(setting $1 proxy cell) || return
  [[ $had != *@* ]] || identity=${had%@*}@
  [[ -z $identity || $identity =~ ^[0-9a-fA-F]{16}@$ ]] || identity=$CELL@
  others=$(tr , '\n' <<<${had#*@} | grep -vxF "$(addresses | tr , '\n')" | sed -E '/^([0-9.]+|\[.*\]):7400$|^$/d; s/^/,/' | tr -d '\n')
  configure $1 proxy "cell=$identity$(addresses)$others"
}
restart_proxy() { on $1 'systemctl restart bastion-proxy'; }
only_finish() { echo "$(<unfinished) may have taken writes, so do not restore again: mend what failed, and run finish_restore" >&2; false; }
finish_restore() { # starts the cell that restore_all has founded; it is safe to repeat
  [[ -s unfinished ]] && CELL=$(<unfinished) || { echo "no restore has come as far as starting its cell, or it is finished" >&2; return 1; }
  each start_replica $REPLICAS && each redirect_proxy $PROXIES && each restart_proxy $PROXIES &&
    each ready $REPLICAS $PROXIES && each replica_heeds_file $REPLICAS && each proxy_heeds_file $PROXIES && cell_answers ||
    { only_finish; return; }
  rm unfinished && sync .
}
salvage_copy() { # MACHINE DIRECTORY FOLDER [EARLIER_FOLDER]; a copy that can never be used is no failure
  local copy=$1-${2//\//-} up_to=
  [[ -z $4 ]] || up_to=$(sed -n 's/.*, add \(--up-to [0-9]*\)$/\1/p' $4/$copy.txt)
  on $1 "cd /var/lib/bastion && bastion backup --data $2 $up_to -" >$3/$copy 2>$3/$copy.txt &&
    bastion verify $3/$copy >/dev/null && grep -q 'ends at term' $3/$copy.txt && return
  rm -f $3/$copy
  grep -qE "; try (another replica's directory|the data that it set aside)" $3/$copy.txt || { echo "$copy was not saved" >&2; false; }
}
data_to_salvage() { # MACHINE; is data_of, for a machine that has no other cell
  local cell
  cell=$(setting $1 replica cell-name) || return
  [[ ${cell:-$CELL} == "$CELL" ]] || { echo "the cell of $1 is not $CELL" >&2; return 1; }
  data_of $1
}
may_salvage() { each data_to_salvage $REPLICAS >/dev/null; } # fails if salvage_all would skip a machine
salvage_all() { # FOLDER [EARLIER_FOLDER]; backs up each replica's directory, whatever its name, and each copy that it or the runbook set aside
  local data dirs result=0
  mkdir $1 || return
  for r in $REPLICAS; do
    dirs=$(data=$(data_to_salvage $r) && on $r "cd /var/lib/bastion &&
      found=\$(find -L * \( -name BASTION -o -name quarantine \) -prune -printf '%h\n' 2>/dev/null || true) &&
      for dir in \$(printf '%s\n' $([[ $data == "$CELL"/* ]] || echo $CELL) $data bad.* \$found | sort -u); do # but for those whose labels can be read, and name another cell
        test \$dir != $CELL && grep -saoE '\"cell\":\"[^\"]+\"' \$dir/BASTION | grep -qvxF '\"cell\":\"$CELL\"' && continue
        ls -d \$dir \$dir/quarantine/* 2>/dev/null || true
      done") || { echo "$r does not answer, or its cell is not $CELL" >&2; result=1; }
    for dir in $dirs; do salvage_copy $r $dir $1 "$2" || result=1; done
  done
  return $result
}
best_of() {
  (( $(grep -h "^The cell's id" $1/*.txt | sort -u | wc -l) <= 1 )) || { echo "$1 has copies of more than one cell" >&2; return 1; }
  local best=$(grep -Ho -m1 'ends at term [0-9]*, index [0-9]*' $1/*.txt | sort -k4,4n -k6,6n | sed -n '$s/.txt:.*//p')
  [[ -s $best ]] || { echo "$1 has no backup, or lacks its best" >&2; return 1; }
  ! grep -H ^SUSPECT $best.txt >&2 && echo $best
}

install_replica() {
  is_stopped $1 && send_program $1 && send_certs $1 && send_config $1 && on $1 "$AS_REPLICA init $PLAN" && enable_unit $1 bastion-replica
}
may_empty() { # MACHINE [--doubted]; fails unless the cell can do without its data, and can then refill it
  local shown=$(bastion status --cell $(addresses)) state refusal
  state=$(awk -v name=$1 '$1 == name { print $3; exit }' <<<$shown)
  if [[ $state == full ]]
  then refusal="its disk is full, and data that is set aside stays on that disk: make room there, or replace the replica"
  elif [[ $shown != "cell $CELL: master "* ]]
  then [[ $2 == --doubted ]] || refusal="$CELL has no master to refill it; if you must vouch, and doubt this disk, add --doubted"
  elif [[ $shown == *"cannot take another failure until the history"* ]]
  then refusal="it may have the only copy of the history: wait until 'bastion status' shows that the others have copied that"
  elif [[ $shown == *"cannot take another failure"* && ! $state =~ ^(unreachable|unproven|refused|halted)$ ]]
  then refusal="the cell cannot spare it: first mend the replicas that have failed"
  fi
  [[ -z $refusal ]] || { echo "$1 has not been changed, since $refusal" >&2; false; }
}
replace_disk() { # MACHINE [--doubted]; sets its data aside, on the disk that it is on, and starts it on an empty directory
  local data
  [[ $(setting $1 replica cell-name) == "$CELL" ]] || { echo "the cell of $1 is not $CELL" >&2; return 1; }
  data=$(data_of $1) && may_empty "$@" &&
    on $1 "cd /var/lib/bastion && dir=\$(realpath -e $data) && bad=bad.$(date +%s) || exit
      ! mountpoint -q \$dir || { echo \"\$dir is a whole disk: stop the replica, mount an empty one there for the user bastion, and start it\" >&2; exit 1; }
      systemctl stop bastion-replica && if test -L $data -o $data != ${data%%/*}
      then mv -T \$dir \$dir.\$bad && ln -s \$dir.\$bad \$bad && mkdir -m 700 \$dir && chown bastion: \$dir && sync \$dir/..
      else mv -T $data \$bad
      fi && sync . && systemctl restart bastion-replica"
}
replace_member() { bastion member replace $1 $2=${IP[$2]}:7400 --timeout 10m "${@:3}"; } # OLD NEW [FLAG...]
upgrade_server() { # for bastion roll
  local machine=$BASTION_SERVER_HOST role=$BASTION_SERVER_ROLE runs
  send_program $machine && runs=$(of_process $machine $role 'readlink $process/exe') || return
  [[ -z $runs || $runs == */bastion\ \(deleted\) ]] ||
    { echo "on $machine, bastion-$role runs $runs, which is not the program that was replaced; correct its unit" >&2; return 1; }
  on $machine "systemctl restart bastion-$role"
}

share() { bastion certs share && each send_certs $REPLICAS $PROXIES && sleep 2; }
trust_both() {
  [[ ! -e certs.old ]] && { [[ -e certs.new ]] || bastion certs init --dir certs.new --cell-name "$(certified)" --members $(members); } &&
    cat certs.new/authority/tls.crt >>certs/authority/ca.crt && sync certs/authority/ca.crt && share
}
reissue_all() { # to each holder that is not revoked, for the time that it has left; a renewal takes its hosts from the certificate that it finds
  local list dir role expires days
  list=$(bastion certs list) || return
  while read -r dir role expires; do
    days=$(( ($(date -ud $expires +%s) - $(date -ud 00:00 +%s)) / 86400 )) || return
    (( days >= 0 )) || continue
    mkdir -p -m 700 certs.new/${dir##*/} && { [[ ! -e $dir/tls.crt ]] || cp $dir/tls.crt certs.new/${dir##*/}; } &&
      bastion certs issue --dir certs.new --role $role --days $((days > 0 ? days : 1)) -- ${dir##*/} || return
  done < <(awk 'NR > 1 && $3 != "revoked" { print $1, $2, $3 }' <<<$list | sort -r | awk '!seen[$1]++')
  for dir in $(awk 'NR > 1 { live[$1] += $3 != "revoked" } END { for (dir in live) if (!live[dir]) print dir }' <<<$list); do
    [[ ! -e certs.new/${dir##*/} ]] || bastion certs revoke --dir certs.new -- ${dir##*/} || return # it was revoked after an earlier step
  done
}
issue_from_new() {
  if [[ ! -e certs.old ]]; then
    cp -r certs/authority/{ca.crt,revoked,issued} certs.new/authority && sync $(find certs.new/authority) &&
      reissue_all && mv -T certs certs.old && mv -T certs.new certs && sync . || return
  fi
  share
}
distrust_old() { cp certs/authority/{tls,ca}.crt && sync certs/authority/ca.crt && share; }
