"""The messages of proto/frame.proto and proto/request.proto, with the fields that a client uses.

The schema says what each field means. tests/test_messages.py holds these to it.
"""

from dataclasses import dataclass, field

from .codec import optional, repeated, scalar


@dataclass(slots=True)
class Principal:
    name: str = scalar(1, "string")
    role: int = scalar(2, "uint")


@dataclass(slots=True)
class Error:
    code: int = scalar(1, "uint")
    message: str = scalar(2, "string")
    shed: bool = scalar(3, "bool")


@dataclass(slots=True)
class Leases:
    session: int = scalar(1, "uint")
    cache: int = scalar(2, "uint")
    grace: int = scalar(3, "uint")


@dataclass(slots=True)
class Open:
    nonce: int = scalar(1, "fixed64")
    lease: int = scalar(3, "uint")
    grace: int = scalar(4, "uint")


@dataclass(slots=True)
class Horizon:
    granted_at: int = scalar(1, "uint")
    earlier_epochs: list[int] = repeated(2, "fixed64")
    changed_at: int = scalar(3, "uint")
    checksum: int = scalar(4, "fixed32")
    true_epoch: int = scalar(5, "uint")


@dataclass(slots=True)
class Opened:
    secret: int = scalar(1, "fixed64")
    id: int = scalar(2, "uint")
    leases: Leases | None = optional(3, Leases)
    epoch: int = scalar(4, "uint")
    horizon: Horizon | None = optional(5, Horizon)


@dataclass(slots=True)
class ACL:
    read: str = scalar(1, "string")
    write: str = scalar(2, "string")
    change: str = scalar(3, "string")


@dataclass(slots=True)
class Stat:
    dir: bool = scalar(1, "bool")
    ephemeral: bool = scalar(2, "bool")
    instance: int = scalar(3, "uint")
    generation: int = scalar(4, "uint")
    acl_generation: int = scalar(5, "uint")
    checksum: int = scalar(6, "fixed64")
    size: int = scalar(7, "uint")
    acl: ACL | None = optional(8, ACL)
    created: int = scalar(9, "uint")
    modified: int = scalar(10, "uint")
    writer: str = scalar(11, "string")


@dataclass(slots=True)
class DirEntry:
    name: str = scalar(1, "string")
    dir: bool = scalar(2, "bool")
    ephemeral: bool = scalar(3, "bool")


@dataclass(slots=True)
class PackedListing:
    since: int = scalar(1, "uint")
    changes: bytes = scalar(2, "bytes")
    page: bytes = scalar(3, "bytes")
    children: int = scalar(4, "uint")


@dataclass(slots=True)
class Read:
    name: str = scalar(1, "string")
    stat_only: bool = scalar(2, "bool")
    known: int = scalar(3, "uint")
    interest: int = scalar(4, "uint")
    wait: bool = scalar(5, "bool")
    after: str = scalar(6, "string")
    first: bool = scalar(7, "bool")
    at_version: int = scalar(9, "uint")
    packed: bool = scalar(12, "bool")


@dataclass(slots=True)
class Answer:
    version: int = scalar(1, "uint")
    cacheable: bool = scalar(2, "bool")
    unchanged: bool = scalar(3, "bool")
    stat: Stat | None = optional(4, Stat)
    contents: bytes = scalar(5, "bytes")
    entries: list[DirEntry] = repeated(6, DirEntry)
    more: bool = scalar(7, "bool")
    not_dir: bool = scalar(8, "bool")
    checksum: int = scalar(10, "fixed32")
    listing: PackedListing | None = optional(12, PackedListing)
    stamps_checksum: int = scalar(13, "fixed32")


@dataclass(slots=True)
class Feed:
    path: str = scalar(1, "string")
    since: int = scalar(2, "uint")
    scan: str = scalar(3, "string")
    wait: bool = scalar(4, "bool")
    stat_only: bool = scalar(5, "bool")
    may_lag: bool = scalar(6, "bool")
    net: bool = scalar(8, "bool")
    rescans: bool = scalar(9, "bool")


@dataclass(slots=True)
class FeedPage:
    since: int = scalar(1, "uint")
    through: int = scalar(2, "uint")
    changes: bytes = scalar(3, "bytes")
    nodes: bytes = scalar(4, "bytes")
    next: str = scalar(5, "string")
    checksum: int = scalar(6, "fixed32")
    more: bool = scalar(7, "bool")
    unreadable: int = scalar(8, "uint")
    names_unreadable: bool = scalar(9, "bool")


@dataclass(slots=True)
class FeedPages:
    pages: list[FeedPage] = repeated(1, FeedPage)


@dataclass(slots=True)
class FeedChange:
    revision: int = scalar(1, "uint")
    kind: int = scalar(2, "uint")
    path: str = scalar(3, "string")
    stat: Stat | None = optional(4, Stat)
    contents: bytes = scalar(5, "bytes")
    with_subtree: bool = scalar(7, "bool")


@dataclass(slots=True)
class FeedChanges:
    changes: list[FeedChange] = repeated(1, FeedChange)
    unreadable: list[FeedChange] = repeated(2, FeedChange)


@dataclass(slots=True)
class RevalidateEntry:
    name: str = scalar(1, "string")
    version: int = scalar(2, "uint")
    interest: int = scalar(3, "uint")


@dataclass(slots=True)
class Revalidate:
    entries: list[RevalidateEntry] = repeated(1, RevalidateEntry)


@dataclass(slots=True)
class Revalidated:
    good: list[bool] = repeated(1, "bool")


@dataclass(slots=True)
class Forget:
    name: str = scalar(1, "string")
    interest: int = scalar(2, "uint")


@dataclass(slots=True)
class Sequencer:
    path: str = scalar(1, "string")
    shared: bool = scalar(2, "bool")
    number: int = scalar(3, "uint")
    tag: int = scalar(4, "fixed64")


@dataclass(slots=True)
class Op:
    kind: int = scalar(1, "uint")
    path: str = scalar(2, "string")
    contents: bytes = scalar(3, "bytes")
    parents: bool = scalar(4, "bool")
    ephemeral: bool = scalar(5, "bool")
    if_generation: int | None = optional(6, "uint")
    if_instance: int | None = optional(7, "uint")
    if_held: Sequencer | None = optional(8, Sequencer)
    acl: ACL | None = optional(9, ACL)
    if_acl_generation: int | None = optional(10, "uint")
    sequential: bool = scalar(20, "bool")
    delta: int = scalar(21, "uint")  # in two's complement


@dataclass(slots=True)
class Txn:
    ops: list[Op] = repeated(1, Op)
    encoded: bytes = field(default=b"", compare=False, repr=False)  # if set, it stands for the steps


@dataclass(slots=True)
class Acquire:
    path: str = scalar(1, "string")
    shared: bool = scalar(2, "bool")
    wait: bool = scalar(3, "bool")
    lock_delay: int = scalar(4, "uint")
    if_instance: int | None = optional(5, "uint")
    create: bool = scalar(40, "bool")


@dataclass(slots=True)
class Change:
    lane: int = scalar(1, "uint")
    txn: Txn | None = optional(2, Txn)
    acquire: Acquire | None = optional(3, Acquire)
    release: int = scalar(4, "uint")
    close: bool = scalar(5, "bool")


@dataclass(slots=True)
class Await:
    claim: int = scalar(1, "uint")


@dataclass(slots=True)
class Inspect:
    path: str = scalar(1, "string")


@dataclass(slots=True)
class LockInfoClaim:
    session: int = scalar(1, "uint")
    shared: bool = scalar(2, "bool")
    number: int = scalar(3, "uint")
    delayed: bool = scalar(4, "bool")


@dataclass(slots=True)
class LockInfo:
    generation: int = scalar(1, "uint")
    holders: list[LockInfoClaim] = repeated(2, LockInfoClaim)
    waiters: list[LockInfoClaim] = repeated(3, LockInfoClaim)
    holder_count: int = scalar(4, "uint")
    waiter_count: int = scalar(5, "uint")


@dataclass(slots=True)
class Request:
    id: int = scalar(1, "uint")
    open: Open | None = optional(2, Open)
    read: Read | None = optional(3, Read)
    change: Change | None = optional(4, Change)
    await_: Await | None = optional(5, Await)
    check: Sequencer | None = optional(6, Sequencer)
    inspect: Inspect | None = optional(7, Inspect)
    timeout: int = scalar(11, "uint")
    revalidate: Revalidate | None = optional(12, Revalidate)
    forgets: list[Forget] = repeated(13, Forget)
    checksum: int = scalar(14, "fixed32")
    feed: Feed | None = optional(15, Feed)
    waited_millis: int = scalar(68, "uint")


@dataclass(slots=True)
class Reply:
    id: int = scalar(1, "uint")
    error: Error | None = optional(2, Error)
    opened: Opened | None = optional(3, Opened)
    answer: Answer | None = optional(4, Answer)
    revision: int = scalar(5, "uint")
    grant: Sequencer | None = optional(6, Sequencer)
    lock: LockInfo | None = optional(7, LockInfo)
    revalidated: Revalidated | None = optional(11, Revalidated)
    feed: FeedPages | None = optional(12, FeedPages)
    results: list[str] = repeated(20, "string")
    checksum: int = scalar(15, "fixed32")


@dataclass(slots=True)
class Address:
    addr: str = scalar(2, "string")


@dataclass(slots=True)
class Move:
    to: str = scalar(1, "string")
    draining: bool = scalar(2, "bool")


@dataclass(slots=True)
class Hello:
    version: int = scalar(1, "uint")
    cell: str = scalar(3, "string")
    session: int = scalar(5, "fixed64")
    principal: Principal | None = optional(6, Principal)
    cell_id: int = scalar(10, "fixed64")
    seen: int = scalar(50, "uint")
    wants_all_proxies: bool = scalar(60, "bool")
    zone: str = scalar(70, "string")


@dataclass(slots=True)
class Welcome:
    error: Error | None = optional(1, Error)
    cell: str = scalar(2, "string")
    replica: str = scalar(3, "string")
    replicas: list[Address] = repeated(4, Address)
    addr: str = scalar(5, "string")
    proxies: list[str] = repeated(6, "string")
    move: Move | None = optional(7, Move)
    no_master: bool = scalar(8, "bool")
    cell_id: int = scalar(10, "fixed64")
    takes_fragments: bool = scalar(40, "bool")
    ancestors: list[int] = repeated(60, "fixed64")
    live_proxies: list[str] = repeated(61, "string")
    former_proxies: list[str] = repeated(62, "string")
    silent_replicas: list[str] = repeated(63, "string")
    reached_replicas: list[str] = repeated(64, "string")
    named_proxy_ips: list[str] = repeated(65, "string")
    zone: str = scalar(70, "string")
    proxy_zones: list[str] = repeated(71, "string")
    went_back: bool = scalar(90, "bool")
    replaced_cell: int = scalar(91, "fixed64")


@dataclass(slots=True)
class Invalidation:
    epoch: int = scalar(1, "uint")
    id: int = scalar(2, "uint")
    name: str = scalar(3, "string")
    all: bool = scalar(4, "bool")
    checksum: int = scalar(5, "fixed32")


@dataclass(slots=True)
class Ack:
    epoch: int = scalar(1, "uint")
    id: int = scalar(2, "uint")


@dataclass(slots=True)
class Renewal:
    keep_alive: int = scalar(1, "uint")
    leases: Leases | None = optional(2, Leases)
    unacknowledged: list[Invalidation] = repeated(3, Invalidation)
    epoch: int = scalar(4, "uint")
    checksum: int = scalar(5, "fixed32")
    horizon: Horizon | None = optional(6, Horizon)


@dataclass(slots=True)
class ClientFrame:
    requests: list[Request] = repeated(1, Request)
    keep_alive: int = scalar(2, "uint")
    acks: list[Ack] = repeated(3, Ack)
    ping: bool = scalar(5, "bool")
    routine: bool = scalar(6, "bool")
    receipt: bool = scalar(7, "bool")
    fragment: bytes = scalar(40, "bytes")
    last_fragment: bool = scalar(41, "bool")
    reply_allowance: int = scalar(42, "uint")


@dataclass(slots=True)
class ServerFrame:
    replies: list[Reply] = repeated(1, Reply)
    renewal: Renewal | None = optional(2, Renewal)
    invalidations: list[Invalidation] = repeated(3, Invalidation)
    ended: bool = scalar(4, "bool")
    pong: bool = scalar(5, "bool")
    replicas: list[Address] = repeated(6, Address)
    no_master: bool = scalar(7, "bool")
    move: Move | None = optional(8, Move)
    outage: bool = scalar(9, "bool")
    busy: bool = scalar(10, "bool")
    wants_receipt: bool = scalar(11, "bool")
    revision: int = scalar(15, "uint")
    cut_off: bool = scalar(40, "bool")
    receiving: bool = scalar(41, "bool")
    unreachable: list[str] = repeated(42, "string")
    fragment_taken: bool = scalar(43, "bool")
    fragment: bytes = scalar(44, "bytes")
    last_fragment: bool = scalar(45, "bool")
    congested: bool = scalar(46, "bool")
    awaits_vouch: bool = scalar(80, "bool")
    no_room: bool = scalar(47, "bool")
    retry_after_millis: int = scalar(110, "uint")
    stay: bool = scalar(90, "bool")
    replaced: Error | None = optional(111, Error)
