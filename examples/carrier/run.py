#!/usr/bin/env python3
"""Runs a carrier's operations room: a fleet, its references and programs, made-up traffic, and a dashboard in PostgreSQL.

It prints each command that it runs. Everything lives in a scratch directory, and is removed at the end.
It needs PostgreSQL's server programs, but no running server.
"""

from __future__ import annotations

import argparse
import contextlib
import glob
import json
import os
import shlex
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from traffic import DAY, HOUR, OFFICE, START, Carrier

HERE = Path(__file__).resolve().parent
TALLYMARK = HERE.parent.parent / "bin/tallymark"
PATIENCE_SECONDS = 300


def command(*words: object) -> list[str]:
    print("$ tallymark", shlex.join(map(str, words)), flush=True)
    return [str(word) for word in (TALLYMARK, *words)]


def set_up(carrier: Carrier, fleet: Path, *options: object) -> None:
    """Founds a fleet whose depots close only when told to, so that weeks can pass in a minute."""
    tables = fleet.parent / "static"
    tables.mkdir()
    (tables / "zone.facts").write_text("".join(f"{depot}\t{zone}\n" for depot, zone in carrier.zones.items()))
    schema = HERE / "room/schema.dl"
    founding = ("--schema", schema, "--static", tables, "--depots", len(carrier.zones), "--office", "--clock", "manual")
    subprocess.run(command("up", "--dir", fleet, *founding, *options), check=True, stdout=subprocess.DEVNULL)
    for name, header, rows in (("account", "customer,level", carrier.accounts.items()), ("calendar", "day,days", carrier.calendar.items())):
        file = fleet.parent / f"{name}.csv"
        file.write_text(header + "\n" + "".join(f"{key},{value}\n" for key, value in rows))
        subprocess.run(command("reference", name, file, "--cluster", fleet), check=True)
    subprocess.run(command("apply", HERE / "room", "--cluster", fleet), check=True)


def post(cluster: dict[str, Any], site: str, path: str, body: str) -> None:
    """Facts and closes are safe to repeat, so a call with no definite reply goes to the site's next node."""
    deadline = time.monotonic() + PATIENCE_SECONDS
    while time.monotonic() < deadline:
        for node in (one for one in cluster["nodes"] if one.get("depot") == site):
            request = urllib.request.Request(node["url"] + path, body.encode(), {"Authorization": "Bearer " + cluster["token"]})
            try:
                urllib.request.urlopen(request, timeout=10).close()
                return
            except urllib.error.HTTPError as refusal:
                if refusal.code not in (429, 503):
                    sys.exit(json.load(refusal)["detail"])
            except OSError:
                pass
        time.sleep(0.2)
    sys.exit(f"{site} does not answer")


def play(carrier: Carrier, fleet: Path) -> Iterator[int]:
    """Sends the uploads an hour at a time, and closes every site after each. Yields the time that is closed."""
    cluster = json.loads((fleet / "cluster.json").read_text())
    hours: dict[int, dict[tuple[str, str], list[str]]] = defaultdict(lambda: defaultdict(list))
    for upload in carrier.uploads:
        hours[upload.sent - upload.sent % HOUR][upload.site, upload.stream].append(json.dumps(upload.fields))
    for hour in range(START - HOUR, carrier.end, HOUR):
        for (site, stream), lines in hours[hour].items():
            post(cluster, site, f"/v1/facts/{stream}", "\n".join(lines))
        for site in (*carrier.zones, OFFICE):
            post(cluster, site, "/v1/close", json.dumps({"through": hour + HOUR - 1}))
        yield hour + HOUR - 1


class Database:
    """A PostgreSQL server of its own, on loopback."""

    def __init__(self, stack: contextlib.ExitStack) -> None:
        found = shutil.which("initdb") or max(glob.glob("/usr/lib/postgresql/*/bin/initdb"), default=None)
        if found is None:
            sys.exit("This needs PostgreSQL's `initdb`. On Debian: apt install postgresql")
        self.programs = Path(found).resolve().parent
        home = stack.enter_context(tempfile.TemporaryDirectory(prefix="room-postgres-", dir="/tmp"))
        # The server refuses to run as root.
        user = "postgres" if os.geteuid() == 0 else None
        if user:
            shutil.chown(home, user)
        with socket.create_server(("127.0.0.1", 0)) as probe:
            self.port = probe.getsockname()[1]

        def run(program: str, *words: str) -> None:
            subprocess.run([self.programs / program, "-D", f"{home}/data", *words], check=True, user=user, cwd=home, stdout=subprocess.DEVNULL)

        run("initdb", "--no-sync", "--auth=trust", "-U", "room", "-E", "UTF8")
        run("pg_ctl", "-l", f"{home}/log", "-o", f"-h 127.0.0.1 -p {self.port} -k {home}", "start")
        stack.callback(run, "pg_ctl", "-m", "immediate", "stop")
        self.url = f"jdbc:postgresql://127.0.0.1:{self.port}/postgres?user=room"

    def psql(self, *words: object, check: bool = True) -> str:
        call = (self.programs / "psql", "-X", "-v", "ON_ERROR_STOP=1", "-h", "127.0.0.1", "-p", self.port, "-U", "room", *words, "postgres")
        done = subprocess.run(list(map(str, call)), capture_output=True, text=True, env={**os.environ, "PGTZ": "UTC"})
        if check and done.returncode:
            sys.exit(done.stderr)
        return done.stdout

    def fill_from(self, fleet: Path, stack: contextlib.ExitStack) -> None:
        sink = subprocess.Popen(command("connect", "postgres", "--cluster", fleet, "--program", "alert", "--program", "cases", "--held", "--to", self.url))
        stack.callback(sink.wait)
        stack.callback(sink.terminate)

    def await_progress(self, through: int) -> None:
        deadline = time.monotonic() + PATIENCE_SECONDS
        complete = f"select count(*) from tallymark._progress where complete_through >= to_timestamp({through // 1000})"
        # The sink may have yet to make its tables.
        while self.psql("-Atc", complete, check=False) != "2\n":
            if time.monotonic() > deadline:
                sys.exit("the tables did not catch up")
            time.sleep(0.2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--days", type=int, default=12)
    parser.add_argument("--depots", type=int, default=3)
    parser.add_argument("--parcels", type=int, default=500, help="a day")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--stay", action="store_true", help="keep everything running until Enter is pressed")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    carrier = Carrier(options.seed, options.depots, options.days, options.parcels)
    with contextlib.ExitStack() as stack:
        database = Database(stack)
        fleet = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="room-"))) / "fleet"
        stack.callback(lambda: subprocess.run(command("down", "--dir", fleet)))
        set_up(carrier, fleet, "--tally-heap", "1g")
        database.fill_from(fleet, stack)
        for closed in play(carrier, fleet):
            if closed > START and (closed + 1) % DAY == 0:
                print(time.strftime("%a %d %b is closed", time.gmtime(closed / 1000)), flush=True)
        database.await_progress(carrier.end - 1)
        print(database.psql("-f", HERE / "dashboard.sql"), flush=True)
        if options.stay:
            input(f"The fleet is in {fleet}, and the tables at {database.url}\nPress Enter to end. ")


if __name__ == "__main__":
    main()
