"""Calls that may be made twice at once, and must not wait for a node that hangs."""

from __future__ import annotations

import json
import queue
import threading
import time
from collections import deque
from typing import Any

from .client import Client, Refused, Unavailable

PAUSE_SECONDS = 0.2


class HedgedCalls:
    def __init__(self, urls: list[str], token: str, authority: str | None, patience: float) -> None:
        self._nodes = deque(Client([url], token, authority, 0) for url in urls)
        self._patience = patience

    def post(self, path: str, query: dict[str, int] | None, body: str, headers: dict[str, str], delay: float) -> dict[str, Any]:
        """Tries another node too whenever `delay` seconds pass with no reply, and takes the first definite one."""
        outcomes: queue.SimpleQueue[tuple[Client, dict[str, Any] | Exception]] = queue.SimpleQueue()

        def attempt(node: Client) -> None:
            try:
                outcomes.put((node, node._open("POST", path, query, body, lambda _: headers, then=_read)))
            except Exception as failure:
                outcomes.put((node, failure))

        idle = deque(self._nodes)
        deadline = time.monotonic() + self._patience
        last: object = "nothing"
        while True:
            if idle:
                threading.Thread(target=attempt, args=(idle.popleft(),), daemon=True).start()
            try:
                node, outcome = outcomes.get(timeout=delay)
            except queue.Empty:
                pass
            else:
                if isinstance(outcome, (dict, Refused)):
                    self._nodes = deque([node, *(other for other in self._nodes if other is not node)])
                if isinstance(outcome, dict):
                    return outcome
                if not isinstance(outcome, Unavailable):
                    raise outcome
                last = outcome
                idle.append(node)
                time.sleep(PAUSE_SECONDS)
            if time.monotonic() > deadline:
                raise Unavailable(f"no node of the office gave a reply. The last said: {str(last).partition('said: ')[2] or last}")


def _read(reply: Any) -> dict[str, Any]:
    with reply:
        return dict(json.loads(reply.read()))
