"""Channels to a cell's HTTP addresses, and its schema, fetched by reflection."""

import itertools
import os
import pathlib
import re
import ssl
import time

import grpc
from google.protobuf import descriptor_pb2, descriptor_pool, empty_pb2, message_factory, unknown_fields

SERVICE = "bastion.v1.Bastion"
SECOND = 10**9


def now():
    """Returns nanoseconds on a clock that goes on while the machine sleeps."""
    return time.clock_gettime_ns(getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC))


class Error(Exception):
    """An answer from the cell. Its kind is a name such as "NOT_FOUND"."""

    def __init__(self, kind, message):
        super().__init__(f"{kind}: {message}")
        self.kind = kind


class Cell:
    """A cell, reached at any of some comma-separated HTTP addresses."""

    def __init__(self, addresses):
        self._addresses = itertools.cycle(addresses.split(","))
        self._channel = _channel(next(self._addresses))
        _, self._schema = self._persist(_reflect)
        self._factory = message_factory.MessageFactory(self._schema)

    def message(self, name):
        """Returns the class of one of the schema's messages."""
        descriptor = self._schema.FindMessageTypeByName("bastion.v1." + name)
        if hasattr(message_factory, "GetMessageClass"):  # protobuf 4.22 and later
            return message_factory.GetMessageClass(descriptor)
        return self._factory.GetPrototype(descriptor)

    def call(self, method, **options):
        """Calls a method, at one address after another, until the cell answers or give_up() is true.

        So a change must have a ticket, or be harmless to repeat.
        """
        return self.timed_call(method, **options)[1]

    def timed_call(self, method, timeout=5, give_up=lambda: False, **fields):
        """Is call, but first returns when the attempt that was answered began."""
        schema = self._schema.FindServiceByName(SERVICE).methods_by_name[method]
        request = self.message(schema.input_type.name)(**fields).SerializeToString()
        asked, response = self._persist(lambda channel: channel.unary_unary(f"/{SERVICE}/{method}")(request, timeout), give_up)
        return asked, self.message(schema.output_type.name).FromString(response)

    def _persist(self, attempt, give_up=lambda: False):
        pause = 0.05
        while True:
            channel, asked = self._channel, now()
            try:
                return asked, attempt(channel)
            except grpc.RpcError as e:
                kind = dict(e.trailing_metadata() or ()).get("bastion-error")
                if kind and e.code() != grpc.StatusCode.UNAVAILABLE:
                    raise Error(kind, e.details()) from None
                if e.code() in _HOPELESS:
                    raise
            if give_up():
                raise Error("UNAVAILABLE", "no answer from the cell; a change may yet take effect")
            if self._channel is channel:  # or another thread has moved on already
                # A channel that has failed refuses calls without trying to connect, for longer than a lease.
                self._channel = _channel(next(self._addresses))
            time.sleep(pause)
            pause = min(pause * 1.5, 0.5)


_HOPELESS = (grpc.StatusCode.UNAUTHENTICATED, grpc.StatusCode.RESOURCE_EXHAUSTED, grpc.StatusCode.UNIMPLEMENTED)


def _channel(address):
    options = [("grpc.use_local_subchannel_pool", 1)]  # or a new channel would share the failed connection of an old one
    if not os.environ.get("BASTION_CERTS"):
        return grpc.insecure_channel(address, options)
    return grpc.secure_channel(address, _credentials(pathlib.Path(os.environ["BASTION_CERTS"])), options)


def _credentials(directory):
    authority, key, certificate = ((directory / name).read_bytes() for name in ("ca.crt", "tls.key", "tls.crt"))
    try:
        ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).load_cert_chain(directory / "tls.crt", directory / "tls.key")
    except ssl.SSLError:
        # A renewal that was cut short has replaced only the key, whose file has its certificate too.
        if _holder(key) is None or _holder(key) != _holder(certificate):
            raise
        certificate = key[key.index(b"-----BEGIN CERTIFICATE-----") :]
    return grpc.ssl_channel_credentials(authority, key, certificate)


def _holder(pem):
    """Returns the URI that the first certificate in a file names, or None. In DER its length comes just before it."""
    block = re.search(rb"-----BEGIN CERTIFICATE-----.*?-----END CERTIFICATE-----", pem, re.DOTALL)
    uri = block and re.search(rb"(.)(bastion://.*)", ssl.PEM_cert_to_DER_cert(block[0].decode()), re.DOTALL)
    return uri and uri[2][: uri[1][0]]


def _reflect(channel):
    """Fetches the schema. Reflection's own messages are few enough to do by hand."""

    def field(message, number):
        parsed = empty_pb2.Empty.FromString(message)
        return [f.data for f in unknown_fields.UnknownFieldSet(parsed) if f.field_number == number]

    file_containing_symbol = bytes([4 << 3 | 2, len(SERVICE)]) + SERVICE.encode()
    ask = channel.stream_stream("/grpc.reflection.v1.ServerReflection/ServerReflectionInfo")
    (response,) = ask(iter([file_containing_symbol]), timeout=5)
    (file_descriptor_response,) = field(response, 4)
    files = {f.name: f for f in map(descriptor_pb2.FileDescriptorProto.FromString, field(file_descriptor_response, 1))}
    pool = descriptor_pool.DescriptorPool()

    def add(name):
        for dependency in files[name].dependency:
            add(dependency)
        pool.Add(files[name])

    add("gateway.proto")
    return pool
