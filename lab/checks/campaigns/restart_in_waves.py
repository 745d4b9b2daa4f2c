#!/usr/bin/env python3
"""restart_in_waves.py FLEET_DIR

Restarts every node of a fleet on this machine as an operator would, in the waves that `tallymark waves` gives.
Run it beside `tallymark bench`, which times the waits and checks the answers. The fleet must have no TLS.
"""

import json
import os
import select
import signal
import subprocess
import sys
import time
import urllib.request
from pathlib import Path
from typing import Any

TALLYMARK = Path(__file__).resolve().parents[3] / "bin" / "tallymark"


def stop(nodes: list[dict[str, Any]]) -> None:
    processes = [os.pidfd_open(int(Path(node["pid_file"]).read_text())) for node in nodes]
    for process in processes:
        signal.pidfd_send_signal(process, signal.SIGTERM)
    for process in processes:
        select.select([process], [], [])
        os.close(process)


def is_ready(node: dict[str, Any]) -> bool:
    try:
        with urllib.request.urlopen(node["url"] + "/v1/health", timeout=5) as reply:
            health = json.load(reply)
    except OSError:
        return False
    return bool(health.get("checked", True) and health.get("whole", True))


def main(fleet: Path) -> None:
    cluster = fleet / "cluster.json"
    by_name = {node["name"]: node for node in json.loads(cluster.read_text())["nodes"]}
    for wave in subprocess.check_output([TALLYMARK, "waves", "--cluster", cluster], text=True).splitlines():
        nodes = [by_name[name] for name in wave.split()]
        began = time.strftime("%T")
        stop(nodes)
        subprocess.run([TALLYMARK, "up", "--dir", fleet], check=True, stdout=subprocess.DEVNULL)
        while not all(map(is_ready, nodes)):
            time.sleep(1)
        print(f"{began} to {time.strftime('%T')}: {len(nodes)} nodes, such as {nodes[0]['name']}", flush=True)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
