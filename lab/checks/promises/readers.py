"""Subscriptions that are read and recorded by processes of their own, since one interpreter cannot keep up with a large fleet."""
from __future__ import annotations

import functools
import queue
import subprocess
import sys
import time
from multiprocessing.connection import Connection, Pipe
from pathlib import Path
from typing import Any, Optional

from fleet import Record, trusting
from subscription import Subscription, Take, read

SECONDS_BETWEEN_NEWS = 0.25


class Readers:
    """Each connection takes an idle process, or starts one. All events go to the record, and the subscriber is told of a few."""

    def __init__(self, record: Record) -> None:
        self.record = record
        self.idle: queue.SimpleQueue[Connection] = queue.SimpleQueue()
        self.processes: list[subprocess.Popen[bytes]] = []

    def read(self, subscription: Subscription, authority: Optional[str], take: Take) -> None:
        pipe = self.idle_reader()
        pipe.send((subscription, authority))
        while (news := pipe.recv()) is not None:
            pipe.send(any([take(*event) for event in news]))
        self.idle.put(pipe)

    def idle_reader(self) -> Connection:
        try:
            return self.idle.get_nowait()
        except queue.Empty:
            near, far = Pipe()
            with far:
                self.processes.append(subprocess.Popen([sys.executable, "-B", __file__, str(far.fileno()), self.record.new_part()], pass_fds=[far.fileno()]))
            return near

    def close(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()


class News:
    """Of the answers between two tellings it keeps each depot's last, in their order, and so the latest cursor."""

    def __init__(self, pipe: Connection) -> None:
        self.pipe, self.told = pipe, time.time()
        self.events: dict[tuple[str, Any], tuple[str, Optional[str], dict[str, Any]]] = {}
        self.cursor: Optional[str] = None

    def take(self, event: str, cursor: Optional[str], data: dict[str, Any]) -> bool:
        key, self.cursor = (event, data.get("row", {}).get("depot")), cursor or self.cursor
        self.events.pop(key, None)
        self.events[key] = (event, self.cursor, data)
        return time.time() >= self.told + SECONDS_BETWEEN_NEWS * (event == "answer") and self.tell()

    def tell(self) -> bool:
        """Returns whether the subscriber has had enough."""
        self.pipe.send(list(self.events.values()))
        has_enough: bool = self.pipe.recv()
        self.events, self.told = {}, time.time()
        return has_enough


def serve(pipe: Connection, record: Record) -> None:
    tls = functools.lru_cache(trusting)
    while True:
        try:
            subscription, authority = pipe.recv()
        except EOFError:
            return
        news = News(pipe)
        read(subscription, tls(authority) if authority else None, record, news.take)
        record.file.flush()
        news.tell()
        pipe.send(None)


if __name__ == "__main__":
    serve(Connection(int(sys.argv[1])), Record(Path(sys.argv[2])))
