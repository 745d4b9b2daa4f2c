"""Changes a reference, at the fleet's office."""

from __future__ import annotations

import datetime
import http.client
import json
import pathlib
import uuid
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, NamedTuple

from ._hedged import HedgedCalls
from .client import Client, Refused, Superseded, Unavailable

BATCH_CHARS = 1 << 20
SNAPSHOT_TRIES = 10

# A change goes to a second node after so long, and a second more for each full batch. The office closes meanwhile.
CHANGE_SECONDS = 0.2
STEP_SECONDS = 3.0

Row = Mapping[str, Any]


class _Keys(NamedTuple):
    added: int
    changed: int
    deleted: int
    unchanged: int


class Difference(_Keys):
    """How many keys a snapshot has added, changed, deleted and left as they were.

    `superseded` is how many rows, whose times were not closed yet, it has taken the place of.
    """

    superseded = 0


class Reference:
    """Rows are dicts by column. A time is milliseconds, ISO 8601, or a datetime with its zone."""

    def __init__(self, name: str, urls: str | list[str], token: str, authority: str | None = None, patience: float = 120) -> None:
        """`urls` and `token` are the office's."""
        self._name = name
        self._office = Client(urls, token, authority, patience)
        self._calls = HedgedCalls([urls] if isinstance(urls, str) else urls, token, authority, patience)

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
        for batch in _batches(rows):
            self._post(batch)

    def delete(self, keys: Iterable[Row]) -> None:
        """Each has the key's columns, and perhaps a clock."""
        self.change({**key, "_deleted": True} for key in keys)

    def rows(self) -> Iterator[dict[str, Any]]:
        """Each key's current row. If it raises `Unavailable`, some may have been left out."""
        with self._office._open("GET", f"/v1/facts/{self._name}", {"current": "true"}) as reply:
            rest = b""
            try:
                # To read it by lines would hide that the reply was broken off.
                while piece := reply.read(1 << 16):
                    *lines, rest = (rest + piece).split(b"\n")
                    yield from map(json.loads, lines)
            except (OSError, http.client.HTTPException) as error:
                raise Unavailable(f"the office broke the listing of {self._name} off") from error

    def snapshot(self, rows: Iterable[Row]) -> Difference:
        """Makes these the only rows, all at one time. A `ValueError` names a bad row, and nothing has then changed."""
        parts = [(len(batch), "\n".join(batch)) for batch in _batches(rows)]
        path = f"/v1/facts/{self._name}/snapshots/{uuid.uuid4()}"
        self._step(path)
        tries = 1
        while True:
            try:
                return self._send(path, parts)
            except Refused as refusal:
                # A new owner of the office lacks the rows that the last one had.
                if refusal.status != 410 or tries == SNAPSHOT_TRIES:
                    raise
                tries += 1

    def _send(self, path: str, parts: list[tuple[int, str]]) -> Difference:
        sent = 0
        for count, body in parts:
            self._step(path + "/rows", {"first": sent}, body)
            sent += count
        while not (reply := self._step(path + "/end", {"rows": sent}))["stored"]:
            pass  # The office holds each call for a while.
        difference = Difference(*(reply[name] for name in Difference._fields))
        difference.superseded = reply["superseded"]
        return difference

    def _step(self, path: str, query: dict[str, int] | None = None, body: str = "") -> dict[str, Any]:
        try:
            return self._calls.post(path, query, body, {}, STEP_SECONDS)
        except Refused as refusal:
            problem = refusal.problem
            if "row" in problem or "line" in problem:
                before = problem["row"] if "row" in problem else (query or {})["first"] + problem["line"]
                raise ValueError(f"row {before + 1} {problem['detail'].partition(') ')[2]}") from None
            if refusal.status == 404:
                raise ValueError(problem["detail"]) from None
            if refusal.status == 409:
                raise Superseded(problem["detail"]) from None
            raise

    def _post(self, lines: list[str]) -> None:
        key = {"Idempotency-Key": str(uuid.uuid4())}
        body = "\n".join(lines)
        self._calls.post(f"/v1/facts/{self._name}", None, body, key, CHANGE_SECONDS + len(body) / BATCH_CHARS)


def _batches(rows: Iterable[Row]) -> Iterator[list[str]]:
    encoder = json.JSONEncoder(default=_plain, allow_nan=False, separators=(",", ":"))
    batch: list[str] = []
    chars = 0
    for number, row in enumerate(rows, 1):
        try:
            batch.append(encoder.encode(row))
        except ValueError as error:
            raise ValueError(f"row {number}: {error}") from None
        chars += len(batch[-1])
        if chars >= BATCH_CHARS:
            yield batch
            batch, chars = [], 0
    if batch:
        yield batch


def _plain(value: object) -> object:
    if isinstance(value, Mapping):
        return dict(value)
    if not isinstance(value, datetime.datetime) or value.tzinfo is None:
        raise ValueError("a value is a str, a number, or a datetime with its zone")
    return value.isoformat(timespec="milliseconds")
