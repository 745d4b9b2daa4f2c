"""Episodes in which the files that hold a twin's rows are damaged, cut short, old or lost."""
import contextlib
import hashlib
import os
import time
from pathlib import Path

from faults import HEALING_SECONDS
from fleet import until
from machine_faults import PATIENCE_SECONDS
from starts import Starts

PAGE_BYTES = 4096


def flip_a_bit(path, place):
    with open(path, "r+b", 0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, place)[0] ^ 0x10]), place)


def zero_a_page(path, place):
    place -= place % PAGE_BYTES
    with open(path, "r+b", 0) as file:
        os.pwrite(file.fileno(), bytes(min(PAGE_BYTES, path.stat().st_size - place)), place)


def put_an_older_file_in_place(path, _):
    """As a disk that has lost a write leaves a file: whole, and with another's contents."""
    oldest = min(path.parent.glob("*" + path.suffix), key=lambda other: other.stat().st_mtime)
    path.write_bytes(oldest.read_bytes())


HARMS = {"flipped": flip_a_bit, "zeroed": zero_a_page, "truncated": os.truncate, "deleted": lambda path, _: path.unlink(), "old": put_an_older_file_in_place}


def digest(path):
    try:
        return hashlib.sha256(path.read_bytes()).hexdigest()
    except FileNotFoundError:
        return None


class FileFaults(Starts):
    def row_files(self, *nodes):
        return [path for node in nodes for path in sorted(Path(self.fleet.nodes[node]["data"], "store").glob("*.rows"))]

    def twins_with_files(self):
        twins = self.rng.choice(self.shards())["twins"]
        until(lambda: all(map(self.row_files, twins)), PATIENCE_SECONDS, 0.5)
        return twins

    def harm_files(self, node):
        """Harms one file or all. Gives the digest of each that has changed, which is None if it is gone."""
        harm, files, harmed = self.rng.choice(sorted(HARMS)), self.row_files(node), {}
        for path in self.rng.sample(files, self.rng.choice((min(1, len(files)), len(files)))):
            with contextlib.suppress(FileNotFoundError):  # a running node deletes files too
                before = digest(path)
                HARMS[harm](path, self.rng.randrange(path.stat().st_size))
                if (after := digest(path)) != before:
                    harmed[path] = after
        self.run.record.note("files harmed", node=node, harm=harm, files=[path.name for path in harmed])
        return harmed

    def harm_at_rest(self, *nodes):
        with self.kill(*nodes):
            harmed = {path: after for node in nodes for path, after in self.harm_files(node).items() if after}

        def left():
            return [str(path.relative_to(self.fleet.root)) for path, after in harmed.items() if digest(path) == after]

        until(lambda: not self.fleet.unwell(whole=True), HEALING_SECONDS, 0.3)
        until(lambda: not left(), PATIENCE_SECONDS, 0.5)
        self.run.record.note("files mended", left=left())

    def files_harmed_at_rest(self):
        self.harm_at_rest(self.rng.choice(self.twins_with_files()))

    def files_harmed_at_both_twins(self):
        self.harm_at_rest(*self.twins_with_files())

    def files_harmed_in_use(self):
        """Damage that nothing reads may go unseen for an hour, so the node is restarted before another disk is touched."""
        node = self.rng.choice(self.twins_with_files())
        self.run.rendezvous = node
        with self.noted("damage", [node]):
            self.harm_files(node)
            time.sleep(5)
            self.run.rendezvous = None
            self.demand_progress("damaged files", ["alert", "local"])
        self.fleet.revive()
        self.overlap(self.kill(node))

    def remove_all_programs(self):
        run, tallies = self.run, self.fleet.tallies
        for program in run.insist("programs", tallies, "GET", "/v1/programs").json["programs"]:
            run.insist("cleared away", tallies, "DELETE", f"/v1/programs/{program['name']}")
        until(lambda: not self.row_files(*tallies), HEALING_SECONDS, 1)
        run.record.note("files of no program", left=[str(path.relative_to(self.fleet.root)) for path in self.row_files(*tallies)])
