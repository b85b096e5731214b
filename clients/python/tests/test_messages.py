import ast
import dataclasses
import re
import unittest
from pathlib import Path

import bastion
from bastion._core import codec, messages, protocol

PROTO = Path(__file__).parents[3] / "proto"


def read_schema():
    """Return each message's and enum's members by name. A nested one's name follows its parent's."""
    text = re.sub("//.*", "", "".join((PROTO / name).read_text() for name in ("frame.proto", "request.proto")))
    schema, inside = {}, []
    for line in text.splitlines():
        if opening := re.match(r"\s*(?:message|enum) (\w+) {", line):
            inside.append(opening[1])
            schema["".join(inside)] = {}
        elif line.strip() == "}":
            inside.pop()
        elif member := re.match(r"\s*(repeated |optional )?(\S+ )?(\w+) = (\d+)", line):
            label, kind, name, number = ((part or "").strip() for part in member.groups())
            kind = "".join(inside) + kind if "".join(inside) + kind in schema else kind
            schema["".join(inside)][name] = (label, kind, int(number))
    return schema


class MessagesTest(unittest.TestCase):
    @unittest.skipUnless(PROTO.exists(), "the schema is not beside the package")
    def test_messages_and_enums_are_those_of_the_schema(self):
        schema = read_schema()
        for message in filter(dataclasses.is_dataclass, vars(messages).values()):
            for number, field in codec.fields(message).items():
                with self.subTest(message=message.__name__, field=field.name):
                    label, kind, declared = schema[message.__name__][field.name.rstrip("_")]
                    kind = "uint" if kind in ("uint32", "uint64", "int64", "Code", "OpKind", "FeedChangeKind", "PrincipalRole") else kind
                    self.assertEqual((number, getattr(field.kind, "__name__", field.kind)), (declared, kind))
                    self.assertEqual(field.repeated, label == "repeated")
                    self.assertEqual(field.optional, label == "optional" or (not label and kind in schema))
        for member in *protocol.Code, *protocol.OpKind, *protocol.FeedChangeKind:
            self.assertEqual(schema[type(member).__name__][member.name][2], member)

    def test_a_guard_of_zero_is_sent(self):
        self.assertEqual(codec.encode(messages.Op(if_generation=0)), b"\x30\x00")
        self.assertEqual(codec.encode(messages.Op()), b"")

    def test_unknown_fields_are_skipped(self):
        unknown = b"\xf8\x07\x81\x01" + b"\xf9\x07" + bytes(8) + b"\xfa\x07\x02ab" + b"\xfd\x07" + bytes(4)
        self.assertEqual(codec.decode(messages.Ack, unknown + b"\x10\x07"), messages.Ack(id=7))

    def test_damage_is_malformed(self):
        whole = codec.encode(messages.Welcome(cell="é", cell_id=1 << 63))
        for data in whole[:1], whole[:3], whole[:-1], b"\x12\x01\xff", b"\x10\x01", b"\x13", b"\x08" + b"\x80" * 10 + b"\x01":
            with self.assertRaises(codec.Malformed):
                codec.decode(messages.Welcome, data)

    def test_paths(self):
        for path in "/", "/a", "/a/.b/é:@", "/a" * 32:
            protocol.check_path(path)
        for path in "", "a", "/a/", "//", "/a/../b", "/a\n", "/\ud800", "/a" * 33, "/" + "é" * 128:
            self.assertRaises(bastion.Invalid, protocol.check_path, path)

    def test_a_sequencer_beyond_ascii_is_escaped_as_in_go(self):
        sequencer = bastion.Sequencer("/50% zü+~/東京", True, 7, 0)
        escaped = "%2F50%25+z%C3%BC%2B~%2F%E6%9D%B1%E4%BA%AC%3Ashared%3A7%3A000000000000000042244167"
        self.assertEqual(str(sequencer), escaped)
        for text in escaped, "/50% zü+~/東京:shared:7:000000000000000042244167":
            self.assertEqual(bastion.Sequencer.parse(text), sequencer)

    def test_an_altered_sequencer_does_not_parse(self):
        sequencer = bastion.Sequencer("/a:b", True, 7, 0xABC)
        self.assertEqual(bastion.Sequencer.parse(str(sequencer)), sequencer)
        for text in "", str(sequencer).replace(":7:", ":8:"), str(sequencer) + "\n":
            self.assertRaises(bastion.Invalid, bastion.Sequencer.parse, text)

    def test_the_core_is_pure(self):
        allowed = {
            "collections",
            "collections.abc",
            "copy",
            "dataclasses",
            "enum",
            "functools",
            "heapq", "bisect",
            "ipaddress",
            "itertools",
            "random",
            "re",
            "struct",
            "typing",
            "zlib",
        }
        for file in Path(codec.__file__).parent.glob("*.py"):
            for node in ast.walk(ast.parse(file.read_text())):
                if isinstance(node, ast.Import):
                    self.assertLessEqual({alias.name for alias in node.names}, allowed, file)
                elif isinstance(node, ast.ImportFrom) and node.level != 1:
                    self.assertIn(node.module or node.names[0].name, allowed if node.level == 0 else {"errors"}, file)
                elif isinstance(node, ast.Attribute) and getattr(node.value, "id", "") == "random":
                    self.assertEqual(node.attr, "Random", file)
