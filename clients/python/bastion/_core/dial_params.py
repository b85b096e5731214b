"""The parameters of dialling. They are those of internal/core/dial/params.go, which gives the reason for each."""

from .protocol import SECOND

TURN = SECOND  # how long a server that is well may take to answer
STAGGER = TURN // 10  # how long a connection has to be made before the next is begun beside it
REDIAL_AFTER = 2 * TURN

QUICK_HANDSHAKES = 4  # each holds up the next for a turn, and later ones for half as long again
LONGEST_WAIT = 3 * TURN
SILENT_BEFORE_PROBES = 2
MAX_PROBES = 16
HANDSHAKES_PER_LEASE = 8
LONGEST_CROWD_WAIT = 8 * TURN
CROWD_WAITS_PER_LEASE = 3
CONNECT_TIMEOUT = 8 * TURN
MAX_SLOW_CONNECTS = 12  # others have only a turn
HANDSHAKE_TIMEOUT = 20 * TURN

MIN_PAUSE = TURN // 40
FAILURES_PER_TURN = 6
RECONNECT_JITTER = 2 * MIN_PAUSE

MISSES_BEFORE_REPLICAS = 4
STALLED_MISSES = 2  # for a handshake that has had its turn

FEW_PROXIES = 2
MAX_REPLICAS = 32
MOVE_COOLDOWN = 30 * TURN

RESTORATION_WAIT = 7 * TURN // 2  # from when the client began, for a server that may be its cell's restoration's
LOST_SERVER_WAIT = TURN // 4  # for one that the cell has lost to take a connection
PROXY_SAMPLE = 3  # of those that the cell says are running
NAMED_PROXY_SAMPLE = 9
HEAD_START = TURN // 4  # after which a new client with no answer greets its other servers, if it has at most SHORT_LIST
SHORT_LIST = 7
FIRST_LOOKOUT_PAUSE = 2 * TURN
LONGEST_LOOKOUT_PAUSE = 1200 * TURN
LOOKOUT_TIMEOUT = 8 * TURN
