# Stand-ins for the runbook's machines. Each is a directory and an address on
# loopback, and its absolute paths are moved into that directory.

moved() { sed -E "s#(^|[ =>])/(etc|var|usr/local)/#\1$ROOT/\2/#g"; }

ssh() (
	export ROOT=$MACHINES/${1#root@}
	unset "${!BASTION_@}"
	export BASTION_WITNESS_DIR=$MEMORY/${1#root@}
	[[ -d $ROOT ]] || mkdir -p "$ROOT"/{etc/systemd/system/multi-user.target.wants,usr/local/bin}
	cd "$ROOT"
	bash -c "$(moved <<<"$2")" || return
	for file in etc/bastion/*.yaml; do
		[[ ! -e $file || $(<"$file") == *$ROOT* ]] || { moved <"$file" >moved && mv moved "$file"; }
	done
)

running() { [[ -e $1 ]] && grep -qs "^State:.[^Z]" "/proc/$(<"$1")/status"; }

systemctl() {
	local unit=${*: -1}
	local pid=$ROOT/$unit.pid
	case $1 in
	stop | disable | restart)
		! running "$pid" || kill "$(<"$pid")"
		while running "$pid"; do sleep 0.05; done
		rm -f "$pid"
		;;&
	start | enable | restart)
		$(sed -n 's/^ExecStart=//p' "$ROOT/etc/systemd/system/$unit.service" | moved) >>"$ROOT/log" 2>&1 </dev/null &
		echo $! >"$pid"
		;;
	esac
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
export -f moved running systemctl lose_power runuser useradd chown
trap 'set +ex; tail -n 30 $MACHINES/*/log; kill -9 $(jobs -p) $(cat $MACHINES/*/*.pid); rm -rf $MEMORY' EXIT
