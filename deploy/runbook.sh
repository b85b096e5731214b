# The steps of the jobs in docs/runbook.md, for bash to source. They need the variables that its first section sets.
#
# An operator's shell goes on after a command has failed, so each joins its steps with &&.
# Whatever is sent to a machine is synced, and then renamed into place, so that a power cut leaves either the old file or the new.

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
send_text() { on $1 "cat >$2.new && sync $2.new && mv $2.new $2 && sync ${2%/*}"; } # MACHINE FILE
send_unit() { # MACHINE UNIT; keeps the environment that was added to it there
  local had own
  had=$(on $1 "test ! -e /etc/systemd/system/$2 || cat /etc/systemd/system/$2") || return
  had=$(sed -E 's/^\s+|\r$//g; /^[#;]/d' <<<$had) # systemd does this before it joins lines
  own=$(sed -E ':a; /(^|[^\\])(\\\\)*\\$/ { $s/\\$//; N; s/\\\n/ /; ba }' <<<$had | grep ^Environment | grep -vxFf deploy/$2) || true
  { cat deploy/$2; [[ -z $own ]] || printf '\n[Service]\n%s\n' "$own"; } | send_text $1 /etc/systemd/system/$2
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
config_of() { # MACHINE; prints its settings, if it has any, as plain lines
  local text
  text=$(on $1 'test ! -e /etc/bastion/replica.yaml || cat /etc/bastion/replica.yaml') || return
  text=$(LC_ALL=C sed -E '1s/^\xef\xbb\xbf//; s/\r$//; /^(---|\.\.\.|%)/d; s/^["\x27]([a-z-]+)["\x27]/\1/
    s/^cell-name *:\s*["\x27]?([^"\x27[:space:]]+).*/cell-name: \1/' <<<$text)
  [[ -z $text ]] || grep -q '^cell-name: .' <<<$text ||
    { echo "in $1:/etc/bastion/replica.yaml, begin a line with each setting, as in 'cell-name: $CELL'" >&2; return 1; }
  echo "$text"
}
cells_of() { # MACHINE...; prints the cells that they have had, and those that were founded from here, each with where it was found
  local machine folders configured name
  for machine; do
    folders=$(on $machine 'test -e /var/lib/bastion || exit 0
      cd /var/lib/bastion && names=$(ls) && for name in $names; do # a link to an empty directory is a place for the next
        test -L "$name" && test -n "$(find "./$name/" -maxdepth 0 -empty)" || echo "$name"
      done') &&
      configured=$(config_of $machine) && configured=$(sed -n 's/^cell-name: //p' <<<$configured) ||
      { echo "$machine does not answer, or its settings cannot be read" >&2; return 1; }
    for name in $(grep -xE "$(stem $CELL)(\.[0-9]+){0,2}" <<<$folders); do echo "$name in $machine:/var/lib/bastion"; done
    [[ -z $configured ]] || echo "$configured in $machine:/etc/bastion/replica.yaml"
  done
  [[ ! -e founded ]] || sed 's/$/ in founded/' founded
}
incarnation() { printf '%s\n' .0 "$@" | sed -nE 's/.*\.(0|[1-9][0-9]{0,4})$/\1/p' | awk '$1 <= 32767' | sort -n | tail -1; } # WORD...; the highest
without() { awk -v keys="^($1) *:" '/^[^-# \t\r]/ { drop = $0 ~ keys } !drop && NF'; } # KEY|KEY...; filters settings, with their indented values
settings_for() { # MACHINE; prints its own settings, or if it is new those of another replica
  local other settings
  settings=$(config_of $1) || return
  [[ -z $settings ]] || { echo "$settings"; return; }
  for other in $REPLICAS; do settings=$(config_of $other) && [[ -n $settings ]] && break; done
  [[ -n ${ZONE[$1]} ]] || ! grep -q ^zone: <<<$settings || { echo "$other has a zone, so give $1 one: ZONE[$1]=NAME" >&2; return 1; }
  without 'zone|data|witness-dir|certs' <<<$settings | sed -E "s/\b${IP[$other]//./\\.}\b/${IP[$1]}/g"
  [[ -z ${ZONE[$1]} ]] || echo "zone: ${ZONE[$1]}"
}
send_config() { # changes only the cell and its members, and never takes a machine back to an earlier cell
  local had settings default
  had=$(cells_of $1) && settings=$(settings_for $1) || return
  (( $(incarnation $had) <= $(incarnation $CELL) )) ||
    { printf '%s\n' "$had" "one of those is a later cell than $CELL; correct CELL, or move away what is no cell's" >&2; return 1; }
  grep -qxF "cell-name: $CELL" <<<$settings || settings=$(without data <<<$settings)
  for default in "data: /var/lib/bastion/$CELL" "certs: /etc/bastion/certs" "http: ${IP[$1]}:7410"; do
    grep -q "^${default%%:*} *:" <<<$settings || settings+=$'\n'$default
  done
  send_text $1 /etc/bastion/replica.yaml <<END
cell-name: $CELL
name: $1
members: $(members)
$(without 'cell-name|name|members' <<<$settings)
END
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
  local settings dir
  settings=$(config_of $1) || return
  dir=$(sed -nE '/^data *:/ { s/^data *:|\s#.*|["\x27]//g; s/^\s+|\s+$//g; s/^$/?/; p }' <<<$settings)
  [[ -n $dir ]] || { echo $CELL; return; }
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
  may_restore $2 && each is_stopped $REPLICAS && CELL=$2 && record_cell || return
  for r in $REPLICAS; do # a replica that is stopped after it has the new configuration can never serve the old cell again
    send_config $r && is_stopped $r && on $r "$AS_REPLICA restore - --replace --incarnation $(incarnation $CELL) $PLAN" <$1 || return
  done
  echo $CELL >unfinished && sync unfinished . && finish_restore
}
start_replica() { enable_unit $1 bastion-replica; }
redirect_proxy() { # gives it the members' addresses in place of any earlier ones; the cell's id, host names and tunnels stay
  local settings had identity others
  settings=$(on $1 'test ! -e /etc/bastion/proxy.yaml || cat /etc/bastion/proxy.yaml') || return
  had=$(awk '/^[^-# \t\r]/ { keep = /^cell *:/ } keep' <<<$settings | sed -E 's/^cell *:|#.*//g; s/@/@ /; s/(^|\s)\[|\](\s|$)/ /g' | tr -s ' ,\t\r\42\47' '\n')
  [[ -n $had ]] || return 0
  identity=$(sed -nE "/^[0-9a-fA-F]{16}@/!s/.*@/$CELL@/; /@/p" <<<$had)
  others=$(grep -vxF "$(addresses | tr , '\n')" <<<$had | sed -nE '/^[0-9.]+:7400$/d; /^[^:]+:[0-9]+$/s/^/,/p' | tr -d '\n')
  awk -v line="cell: $identity$(addresses)$others" '/^[^-# \t\r]/ { drop = /^cell *:/; if (drop) print line } !drop' <<<$settings |
    send_text $1 /etc/bastion/proxy.yaml
}
restart_proxy() { on $1 'systemctl restart bastion-proxy'; }
only_finish() { echo "$(<unfinished) may have taken writes, so do not restore again: mend what failed, and run finish_restore" >&2; false; }
finish_restore() { # starts the cell that restore_all has founded; it is safe to repeat
  [[ -s unfinished ]] && CELL=$(<unfinished) || { echo "no restore has come as far as starting its cell, or it is finished" >&2; return 1; }
  each start_replica $REPLICAS && each redirect_proxy $PROXIES && each restart_proxy $PROXIES &&
    each ready $REPLICAS $PROXIES && cell_answers ||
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
  local settings
  settings=$(config_of $1) || return
  ! grep ^cell-name: <<<$settings | grep -qvxF "cell-name: $CELL" || { echo "the cell of $1 is not $CELL" >&2; return 1; }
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
replace_disk() { # MACHINE; sets its data aside, on the disk that it is on, and starts it on an empty directory
  local data
  on $1 "grep -qxF 'cell-name: $CELL' /etc/bastion/replica.yaml || { echo 'its cell is not $CELL' >&2; exit 1; }" && data=$(data_of $1) &&
    on $1 "cd /var/lib/bastion && dir=\$(realpath -e $data) && bad=bad.$(date +%s) || exit
      ! mountpoint -q \$dir || { echo \"\$dir is a whole disk: stop the replica, mount an empty one there for the user bastion, and start it\" >&2; exit 1; }
      systemctl stop bastion-replica && if test -L $data -o $data != ${data%%/*}
      then mv -T \$dir \$dir.\$bad && ln -s \$dir.\$bad \$bad && mkdir -m 700 \$dir && chown bastion: \$dir && sync \$dir/..
      else mv -T $data \$bad
      fi && sync . && systemctl restart bastion-replica"
}
replace_member() { # OLD NEW [FLAG...]; it looks for itself whether that is done, since a cell below version 7 has no record of it
  local shown
  shown=$(bastion status --timeout 10m) || return
  if grep -q "^$1 " <<<$shown; then
    echo "$CELL $1 $2" >>replacements && sync replacements . || return
  elif ! grep -qsxF "$CELL $1 $2" replacements && grep -q '^cell version [1-6];' <<<$shown; then # an earlier release would agree to any name
    echo "the cell has no member $1, and the file replacements does not say that it had one" >&2
    return 1
  fi
  grep -qsxF "$CELL $1 $2" replacements && ! grep -q "^$1 " <<<$shown && grep -qE "^$2 +\S+ +(master|follower) " <<<$shown &&
    [[ $(bastion member remove $1 --timeout 10m 2>&1) == *"has no member \"$1\""* ]] || # which waits until the swap is durable
    bastion member replace $1 $2=${IP[$2]}:7400 --timeout 10m "${@:3}"
}
upgrade_server() { send_program $BASTION_SERVER_HOST && on $BASTION_SERVER_HOST "systemctl restart bastion-$BASTION_SERVER_ROLE"; } # for bastion roll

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
