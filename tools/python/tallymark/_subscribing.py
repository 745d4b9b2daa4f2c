"""What a subscription keeps beside its connection."""

from __future__ import annotations

import hashlib
import sqlite3
import threading
import time
from collections.abc import Callable

CAVEATS_EVERY_SECONDS = 5
FIRST_CAVEATS_SECONDS = 2


class Seen:
    """A digest of every answer so far. Beyond 32 MiB, SQLite keeps them in a temporary file."""

    def __init__(self) -> None:
        self._digests = sqlite3.connect("", check_same_thread=False)
        self._digests.executescript("""
            pragma journal_mode = off;
            pragma cache_size = -32768;
            create table seen (digest blob primary key) without rowid""")

    def add(self, identity: object) -> bool:
        """Returns whether it is new."""
        digest = hashlib.blake2b(repr(identity).encode(), digest_size=16).digest()
        return self._digests.execute("insert or ignore into seen values (?)", (digest,)).rowcount == 1

    def close(self) -> None:
        self._digests.close()


class CaveatWatch:
    """Asks for a program's caveats now and then, on a thread of its own, so that no alert waits for that."""

    def __init__(self, ask: Callable[[], dict[str, str]]) -> None:
        """`ask` gives their texts, each under a key that stays the same."""
        self._ask = ask
        self._found: dict[str, str] = {}
        self._told: set[str] = set()
        self._begin()
        self._asking.join(FIRST_CAVEATS_SECONDS)

    def news(self, last: bool = False) -> list[str]:
        """Those that it has not given before. The `last` call waits for a fresh reply."""
        found = {**self._found, **self._ask()} if last else self._found
        if not last and time.monotonic() > self._due and not self._asking.is_alive():
            self._begin()
        texts = [text for key, text in found.items() if key not in self._told]
        self._told.update(found)
        return texts

    def _begin(self) -> None:
        self._due = time.monotonic() + CAVEATS_EVERY_SECONDS
        self._asking = threading.Thread(target=self._fetch, daemon=True)
        self._asking.start()

    def _fetch(self) -> None:
        self._found = {**self._found, **self._ask()}
