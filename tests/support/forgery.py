"""Forges a record of any type, from its schema and from the records that a server has seen."""

from collections import deque
from contextlib import suppress
from functools import cache
from random import Random
from typing import Any

from msgspec import inspect
from msgspec.structs import replace

from ruvera.errors import VerificationError
from ruvera.protocol.frames import decode_device_frame, decode_server_frame
from ruvera.serialization import Record, encode
from tests.support.malicious_replica import mutate_value

MAX_RECORDS_PER_TYPE = 30

_get_schema = cache(inspect.type_info)


class Forger:
    """A new record type needs no code here, unless it has a field of a new kind."""

    def __init__(self, rng: Random, server_count: int) -> None:
        self.records: dict[type, deque[Record]] = {}
        self._rng = rng
        self._server_count = server_count

    def add_record(self, record: Record) -> None:
        self.records.setdefault(type(record), deque(maxlen=MAX_RECORDS_PER_TYPE)).append(record)

    def forge_record(self, record_type: type) -> Record:
        """Return a mutation of a seen record of `record_type`, or an invented one."""
        if record_type in self.records and self._rng.random() < 0.7:
            return self.mutate_record(self._rng.choice(self.records[record_type]))
        return self._invent_value(_get_schema(record_type))

    def mutate_record(self, record: Record) -> Record:
        """Change one field of `record`, or of the frame that it forwards."""
        if hasattr(record, "frame") and self._rng.random() < 0.5:
            for decode_frame in (decode_device_frame, decode_server_frame):
                with suppress(VerificationError):
                    frame = mutate_value(decode_frame(record.frame), self._rng)
                    return replace(record, frame=encode(frame))
        return mutate_value(record, self._rng) if record.__struct_fields__ else record

    def _invent_field(self, field: inspect.Field) -> Any:
        """Prefer a recent value of that name, such as the ID of an open cluster."""
        donors = [items[-1] for items in self.records.values() if hasattr(items[-1], field.name)]
        if donors and self._rng.random() < 0.7:
            return getattr(self._rng.choice(donors), field.name)
        return self._invent_value(field.type)

    def _invent_value(self, schema: inspect.Type) -> Any:
        rng = self._rng
        match schema:
            case inspect.StructType():
                return schema.cls(**{item.name: self._invent_field(item) for item in schema.fields})
            case inspect.UnionType():
                return self._invent_value(rng.choice(schema.types))
            case inspect.VarTupleType():
                return tuple(self._invent_value(schema.item_type) for _ in range(rng.randrange(4)))
            case inspect.EnumType():
                return rng.choice(list(schema.cls))
            case inspect.BytesType():
                return rng.randbytes(schema.min_length or rng.choice([0, 16]))
            case inspect.IntType() | inspect.FloatType():
                return rng.randrange(rng.choice([self._server_count, self._server_count, 2**31]))
            case inspect.StrType():
                return rng.choice(["", "text"])
            case inspect.BoolType():
                return rng.random() < 0.5
            case inspect.NoneType():
                return None
        raise TypeError(f"cannot invent a value of {schema}")
