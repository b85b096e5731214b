# Stand-ins for the runbook's machines. Each is a directory and an address on
# loopback, and its absolute paths are moved into that directory.

moved() { sed -E "\\#$ROOT#!s#(^|[ =>])/(etc|var|usr)/#\1$ROOT/\2/#g"; }

ssh() (
	export ROOT=$MACHINES/${1#root@}
	unset "${!BASTION_@}"
	export BASTION_ALLOW_NO_JOURNAL=true BASTION_WITNESS_DIR=$MEMORY/${1#root@}
	[[ -d $ROOT/usr ]] || mkdir -p "$ROOT"/{etc/systemd/system/multi-user.target.wants,usr/local/bin}
	cd "$ROOT"
	PATH=$ROOT/usr/local/bin:$PATH bash -c "$(moved <<<"$2")" || return
	for file in etc/bastion/*.yaml; do
		[[ ! -e $file || $(<"$file") == "$(moved <"$file")" ]] || { moved <"$file" >moved && mv moved "$file"; }
	done
)

running() { [[ -e $1 ]] && grep -qs "^State:.[^Z]" "/proc/$(<"$1")/status"; }

start_process() { # UNIT PID_FILE
	$(sed -n 's/^ExecStart=//p' "$ROOT/etc/systemd/system/$1.service" | moved) >>"$ROOT/log" 2>&1 </dev/null &
	echo $! >"$2"
}

stop_process() { # PID_FILE
	! running "$1" || kill "$(<"$1")"
	while running "$1"; do sleep 0.05; done
	rm -f "$1"
}

# As in systemd, to start a unit that is running does nothing, and to enable or disable one changes only what a boot starts.
systemctl() {
	local unit=${*: -1}
	local pid=$ROOT/$unit.pid link=$ROOT/etc/systemd/system/multi-user.target.wants/$unit.service
	case $1 in
	enable) ln -sf "../$unit.service" "$link" ;;
	disable) rm -f "$link" ;;
	show) [[ -f $pid ]] && cat "$pid" || echo 0 ;;
	esac
	case ${*:1:$#-1} in
	start | "enable --now") running "$pid" || start_process "$unit" "$pid" ;;
	stop | "disable --now") stop_process "$pid" ;;
	restart) stop_process "$pid" && start_process "$unit" "$pid" ;;
	try-restart) ! running "$pid" || { stop_process "$pid" && start_process "$unit" "$pid"; } ;;
	is-active) running "$pid" && echo active || { echo inactive && return 3; } ;;
	esac
}

# boot starts the units that are enabled.
boot() {
	local link
	for link in "$ROOT"/etc/systemd/system/multi-user.target.wants/*.service; do
		[[ ! -L $link ]] || systemctl start "$(basename "$link" .service)"
	done
}

# lose_power ends a machine's replica, and empties its memory. Only its disk is left.
lose_power() {
	kill -9 "$(<bastion-replica.pid)"
	systemctl stop bastion-replica
	rm -rf "$BASTION_WITNESS_DIR"
}

runuser() { "${@:4}"; }
useradd() { :; }
chown() { :; }

export MACHINES=$PWD/machines
MEMORY=$(mktemp -d /dev/shm/bastion-runbook.XXXXXX) # in place of each machine's /run
export MEMORY
export -f ssh moved running start_process stop_process systemctl boot lose_power runuser useradd chown
trap 'set +ex; tail -n 30 $MACHINES/*/log; kill -9 $(jobs -p) $(cat $MACHINES/*/*.pid); rm -rf $MEMORY' EXIT
