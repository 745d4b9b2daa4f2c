"""Changes a reference, at the fleet's office."""

from __future__ import annotations

import datetime
import json
import pathlib
import uuid
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, NamedTuple

from .client import Client, Refused, Superseded, _millis

# The earliest clock. A close through it says that the first snapshot is whole.
BEGINNING = -(1 << 53)
BATCH_CHARS = 1 << 20

Row = Mapping[str, Any]


class Difference(NamedTuple):
    """How many keys a snapshot has added, changed, deleted and left as they were."""

    added: int
    changed: int
    deleted: int
    unchanged: int


class Reference:
    """Rows are dicts by column. A time is milliseconds, ISO 8601, or a datetime with its zone."""

    def __init__(self, name: str, urls: str | list[str], token: str, authority: str | None = None, patience: float = 120) -> None:
        """`urls` and `token` are the office's."""
        self._name = name
        self._office = Client(urls, token, authority, patience)

    @classmethod
    def from_cluster(cls, name: str, path: str | pathlib.Path) -> Reference:
        """With the office's nodes and token in a cluster.json, or in that of a directory."""
        path = pathlib.Path(path)
        cluster = json.loads((path / "cluster.json" if path.is_dir() else path).read_text())
        nodes = [node for node in cluster["nodes"] if node.get("depot") == "office"]
        if not nodes:
            raise ValueError("the fleet has no office")
        return cls(name, [node["url"] for node in nodes], nodes[0]["token"], cluster.get("authority"))

    def change(self, rows: Iterable[Row]) -> None:
        """Gives their keys these rows, in order. One with no clock holds from just after the office's close."""
        batch: list[str] = []
        chars = 0
        for row in rows:
            batch.append(json.dumps(row, default=_iso, allow_nan=False))
            chars += len(batch[-1])
            if chars >= BATCH_CHARS:
                self._post(batch)
                batch, chars = [], 0
        if batch:
            self._post(batch)

    def delete(self, keys: Iterable[Row]) -> None:
        """Each has the key's columns, and perhaps a clock."""
        self.change({**key, "_deleted": True} for key in keys)

    def rows(self) -> Iterator[dict[str, Any]]:
        """Each key's current row."""
        with self._office._open("GET", f"/v1/facts/{self._name}", {"current": "true"}) as reply:
            yield from (json.loads(line) for line in reply)

    def snapshot(self, rows: Iterable[Row]) -> Difference:
        """Makes these the only rows, and sends just what differs. If it fails midway, readers wait for another."""
        columns = self._columns()
        keys = [column for column in columns if column["key"]]
        values = [column for column in columns if not column["key"] and column["role"] != "clock"]
        names = {column["name"] for column in keys + values}
        wanted: dict[tuple[Any, ...], Row] = {}
        for number, row in enumerate(rows, 1):
            if not names.issuperset(row):
                raise ValueError(f"row {number} has {sorted(set(row) - names)}, which is no key and no value of {self._name}")
            if _values(wanted.setdefault(_values(row, keys), row), values) != _values(row, values):
                raise ValueError(f"row {number} has the key of an earlier row, and other values")
        claim = self._claim()
        gone, changed, unchanged = [], 0, 0
        for held in self.rows():
            key = _values(held, keys)
            if key not in wanted:
                gone.append({column["name"]: held[column["name"]] for column in keys})
            elif _values(wanted[key], values) == _values(held, values):
                del wanted[key]
                unchanged += 1
            else:
                changed += 1
        self.delete(gone)
        self.change(wanted.values())
        if claim not in self._claims():
            raise Superseded(f"another snapshot of {self._name} began meanwhile, and the two may be mixed. Send the right one again")
        self._set_claims({claim: ""})
        self._office._call("POST", "/v1/close", {"time_unit": "ms"}, json.dumps({"through": BEGINNING, "streams": [self._name]}))
        return Difference(len(wanted) - changed, changed, len(gone), unchanged)

    def _post(self, lines: list[str]) -> None:
        key = {"Idempotency-Key": str(uuid.uuid4())}
        self._office._open("POST", f"/v1/facts/{self._name}", None, "\n".join(lines), lambda _: key).close()

    def _columns(self) -> list[dict[str, Any]]:
        for reference in self._office._call("GET", "/v1/schema", {"confirm": "true"})["references"]:
            if reference["name"] == self._name:
                return list(reference["columns"])
        raise ValueError(f"the schema has no reference {self._name}")

    def _claims(self) -> dict[str, str]:
        return dict(self._office._call("GET", "/v1/sources")["claims"])

    def _claim(self) -> str:
        """Keeps the reference from being closed, in the place of any snapshot that was broken off."""
        prefix = f"snapshot/{self._name}/"
        own = prefix + str(uuid.uuid4())
        self._set_claims({**{other: "" for other in self._claims() if other.startswith(prefix)}, own: self._name})
        return own

    def _set_claims(self, claims: dict[str, str], tries: int = 20) -> None:
        """All sources of the office share one tag, so another's change is no reason to give up."""
        try:
            self._office._call("PUT", "/v1/sources", None, json.dumps({"claims": claims}))
        except (Superseded, Refused) as failure:
            if tries == 1 or getattr(failure, "status", 412) != 412:
                raise
            self._set_claims(claims, tries - 1)


def _iso(value: object) -> str:
    if not isinstance(value, datetime.datetime) or value.tzinfo is None:
        raise ValueError("a value is a str, a number, or a datetime with its zone")
    return value.isoformat(timespec="milliseconds")


def _values(row: Row, columns: list[dict[str, Any]]) -> tuple[Any, ...]:
    """One form for all the ways to write them."""
    found = []
    for column in columns:
        value = row.get(column["name"], column.get("default"))
        kinds = {"symbol": (str,), "float": (int, float), "time": (int, str, datetime.datetime)}.get(column["type"], (int,))
        if not isinstance(value, kinds) or isinstance(value, bool):
            raise ValueError(f"a row has no {column['type']} in {column['name']}")
        found.append(_millis(value) if column["type"] == "time" else value)
    return tuple(found)
