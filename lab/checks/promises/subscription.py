"""One connection of a subscriber, and its record."""
from __future__ import annotations

import http.client
import json
import socket
import ssl
import time
from typing import Any, Callable, Iterator, NamedTuple, Optional

from fleet import Record, connect, now

# It is given each event with its cursor and its data, and says whether that was enough.
Take = Callable[[str, Optional[str], dict[str, Any]], bool]


class Subscription(NamedTuple):
    connection: int
    subscriber: str
    role: str
    program: str
    node: str
    address: str
    authorization: dict[str, str]
    cursor: Optional[str]
    seconds: float
    most_answers: Optional[int]


def read(wanted: Subscription, tls: Optional[ssl.SSLContext], record: Record, take: Take, is_stopped: Callable[[], bool] = lambda: False) -> None:
    def note(kind: str, /, **members: Any) -> None:
        record.note(kind, connection=wanted.connection, **members)

    link, program, answers = connect(wanted.address, 3, tls), wanted.program, 0
    headers = {**wanted.authorization, **({"Last-Event-ID": wanted.cursor} if wanted.cursor else {})}
    status, sent, end = None, now(), time.time() + wanted.seconds
    try:
        link.request("GET", f"/v1/programs/{program.split('#')[0]}/answers", None, headers)
        wire, reply = link.sock, link.getresponse()
        status = reply.status
        if "#" in program and (origin := reply.getheader("Tallymark-Origin")):
            record.note("stream's origin", holder=program, node=wanted.node, origin=int(origin))
        if "#" in program and now() > sent + 1500:
            return  # If this is the name's earlier holder, its origin shows that, and its rows would only repeat the finding.
        note("connect", subscriber=wanted.subscriber, role=wanted.role, program=program, node=wanted.node, status=status, cursor=wanted.cursor)
        if status != 200:
            return
        for event, cursor, data in events(reply, wire, end):
            if is_stopped():
                return
            note(event, **data)
            answers += event == "answer"
            if take(event, cursor, data) or answers == wanted.most_answers:
                return
    except socket.timeout:
        return
    except (OSError, http.client.HTTPException):
        pass
    finally:
        link.close()
    if status and not is_stopped():
        note("hangup")


def events(reply: http.client.HTTPResponse, wire: socket.socket, end: float) -> Iterator[tuple[str, Optional[str], dict[str, Any]]]:
    """Yields (event, id, data) until the server hangs up, and raises socket.timeout at `end`."""
    fields: dict[str, str] = {}
    rest = b""
    while True:
        if time.time() >= end:
            raise socket.timeout()
        wire.settimeout(max(0.01, end - time.time()))
        # Each call of the system hands the interpreter to another thread, so reading line by line gave a subscriber 300 answers a second.
        if not (arrived := reply.read1(65536)):
            return
        *lines, rest = (rest + arrived).split(b"\n")
        for line in map(bytes.decode, lines):
            if not line:
                if "event" in fields:
                    yield fields["event"], fields.get("id"), json.loads(fields.get("data", "{}"))
                fields = {}
            elif not line.startswith(":"):
                key, _, value = line.partition(": ")
                fields[key] = value
