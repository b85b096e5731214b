"""The checksums of frames, and of what they carry (S4). proto/README.md defines them."""

import struct
import zlib

from . import codec, messages

_MARK = b"\xe9\x90\xce\xd6\x0d"
_CRC_OFFSET = len(_MARK) + 4
_PREFIX = _CRC_OFFSET + 4
_ALTERED = "a frame was altered on its way; look for a faulty network device or relay"


def add_to_frame(message: bytes) -> bytes:
    return _MARK + struct.pack(">I", _PREFIX + len(message)) + struct.pack("<I", zlib.crc32(message)) + message


def _has_checksum(body: bytes | memoryview) -> bool:
    return len(body) >= _PREFIX and (body[: len(_MARK)] == _MARK or sum(a != b for a, b in zip(body, _MARK, strict=False)) <= 1)


def verify_length(frame: bytearray) -> None:
    """Raise Malformed if the start of a frame shows that its length is altered, so that nobody waits for the rest."""
    start = bytes(frame[4 : 4 + _PREFIX])
    if _has_checksum(start) and start[len(_MARK) : _CRC_OFFSET] != frame[:4]:
        raise codec.Malformed(_ALTERED)


def verify_frame(body: bytes | memoryview) -> bytes | memoryview:
    """Return the message in a frame's body, which need not have a checksum. Raise Malformed if it is altered."""
    if not _has_checksum(body):
        return body
    message = body[_PREFIX:]
    if body[_CRC_OFFSET:_PREFIX] != struct.pack("<I", zlib.crc32(message)):
        raise codec.Malformed(_ALTERED)
    return message


def _texts(*texts: str) -> bytes:
    return "".join(text + "\0" for text in texts).encode()


def of_request(request: messages.Request) -> int:
    data = codec.encode(request, without=("open", "read", "timeout", "checksum"))
    if read := request.read:
        data += _texts(read.name, read.after) + struct.pack("<3Q?", read.known, read.interest, read.at_version, read.stat_only)
        data += b"\1" if read.packed else b""
    return zlib.crc32(data)


def of_answer(name: str, answer: messages.Answer) -> int:
    data = _texts(name) + struct.pack("<Q??", answer.version, answer.more, answer.not_dir)
    if s := answer.stat:
        acl = s.acl or messages.ACL()
        data += struct.pack("<??5Q", s.dir, s.ephemeral, s.instance, s.generation, s.acl_generation, s.checksum, s.size)
        data += _texts(acl.read, acl.write, acl.change)
    data += "".join(f"{e.name}\0{e.dir:c}{e.ephemeral:c}" for e in answer.entries).encode()
    if packed := answer.listing:
        data += struct.pack("<3Q", packed.since, packed.children, len(packed.changes)) + packed.changes + packed.page
    return zlib.crc32(answer.contents, zlib.crc32(data))


def is_intact(name: str, answer: messages.Answer) -> bool:
    """Return whether an answer passes whichever of its two checksums it has."""
    if answer.stamps_checksum:
        s = answer.stat or messages.Stat()
        if answer.stamps_checksum != zlib.crc32(struct.pack("<3Q", s.generation, s.created, s.modified) + _texts(s.writer)):
            return False
    return not answer.checksum or answer.checksum == of_answer(name, answer)


def of_page(feed: messages.Feed, page: messages.FeedPage) -> int:
    data = _texts(feed.path, feed.scan, page.next)
    data += struct.pack("<??3Q", feed.stat_only, page.more, page.since, page.through, len(page.changes))
    return zlib.crc32(page.nodes, zlib.crc32(page.changes, zlib.crc32(data)))


def _invalidation(i: messages.Invalidation) -> bytes:
    return struct.pack("<2Q?", i.epoch, i.id, i.all) + _texts(i.name)


def _leases(leases: messages.Leases | None) -> bytes:
    leases = leases or messages.Leases()
    return struct.pack("<3Q", leases.session, leases.cache, leases.grace)


def _renewal(renewal: messages.Renewal) -> bytes:
    return _leases(renewal.leases) + struct.pack("<Q", renewal.epoch) + b"".join(map(_invalidation, renewal.unacknowledged))


def of_horizon(epoch: int, horizon: messages.Horizon) -> int:
    numbers = (epoch, horizon.true_epoch, horizon.granted_at, horizon.changed_at, *horizon.earlier_epochs)
    return zlib.crc32(struct.pack(f"<{len(numbers)}Q", *numbers))


def sound_horizon(renewal: messages.Renewal) -> messages.Horizon | None:
    """Return a renewal's horizon, unless the renewal has no epoch, or the horizon fails its checksum."""
    horizon = renewal.horizon
    if renewal.epoch == 0 or horizon is None:
        return None
    return horizon if horizon.checksum == of_horizon(renewal.epoch, horizon) else None


def _result(reply: messages.Reply) -> bytes:
    if reply.error:
        return struct.pack("<Q?", reply.error.code, reply.error.shed)
    data = struct.pack("<2Q", reply.id, reply.revision) + _texts(*reply.results)
    if opened := reply.opened:
        data += struct.pack("<3Q", opened.secret, opened.id, opened.epoch) + _leases(opened.leases)
    if grant := reply.grant:
        data += struct.pack("<2Q?", grant.number, grant.tag, grant.shared) + _texts(grant.path)
    if lock := reply.lock:
        data += struct.pack("<3Q", lock.generation, lock.holder_count, lock.waiter_count)
        data += b"".join(struct.pack("<2Q??", c.session, c.number, c.shared, c.delayed) for c in lock.holders + lock.waiters)
    return data


def verify_parts(frame: messages.ServerFrame) -> None:
    """Raise Malformed if a frame's renewal, or any of its invalidations or results, fails the master's checksum."""
    parts = [(i.checksum, _invalidation(i)) for i in frame.invalidations if i.checksum]
    parts += [(reply.checksum, _result(reply)) for reply in frame.replies if reply.checksum]
    if frame.renewal and frame.renewal.checksum:
        parts.append((frame.renewal.checksum, _renewal(frame.renewal)))
    if any(checksum != zlib.crc32(data) for checksum, data in parts):
        raise codec.Malformed("the master's word was altered on its way, so this server's memory may be bad")
