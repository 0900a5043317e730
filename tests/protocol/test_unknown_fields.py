import json

import msgspec
import pytest

from fedspectra.protocol.base import Message
from fedspectra.protocol.errors import ProtocolError
from fedspectra.protocol.wire import decode_message, decode_reply


class Leaf(Message, frozen=True):
    content: bytes


class Tree(Message, frozen=True):
    optional: Leaf | None
    sequence: tuple[Leaf, ...]
    mapping: dict[str, Leaf]


def test_only_replies_may_have_unknown_fields_at_any_depth():
    leaf = {**msgspec.to_builtins(Leaf(b"a")), "added": 1}
    content = json.dumps({"optional": leaf, "sequence": [leaf], "mapping": {"x": leaf}, "new": []})
    assert decode_reply(content, Tree) == Tree(Leaf(b"a"), (Leaf(b"a"),), {"x": Leaf(b"a")})
    with pytest.raises(ProtocolError, match="unknown field `added`"):
        decode_message(content, Tree)


@pytest.mark.parametrize("content", ['{"added": 1}', '{"content": 1, "added": 1}', "{"])
def test_malformed_reply_is_refused(content):
    with pytest.raises(ProtocolError, match="malformed"):
        decode_reply(content, Leaf)


def test_deeply_nested_json_is_a_protocol_error():
    with pytest.raises(ProtocolError):
        decode_message(b"[" * 100_000 + b"]" * 100_000, object)
