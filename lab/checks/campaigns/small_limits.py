#!/usr/bin/env python3
"""Copies this checkout's sources to a new directory, applies small_limits.txt there, and builds the copy.

    small_limits.py NEW_DIR      # then: differential.py NEW_DIR --scans 60000 --memory-quota 40
    small_limits.py --check      # only says whether every quotation still fits its source
"""
import shutil
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
HOME = HERE.parents[2]


def edited_sources():
    """Gives the new text of each file, and exits with 2 if a quotation is not in its file."""
    texts, stale = {}, []
    for line in (HERE / "small_limits.txt").read_text().splitlines():
        mark, _, rest = line.partition(" ")
        if mark == "in":
            file = rest
            texts[file] = (HOME / file).read_text() if (HOME / file).exists() else ""
        elif mark == "-":
            quotation = rest
        elif mark == "+":
            if f" {quotation}" not in texts[file]:
                stale.append(f"{file} no longer has: {quotation}")
            texts[file] = texts[file].replace(f" {quotation}", f" {rest}", 1)
    if stale:
        print("\n".join(stale), file=sys.stderr)
        sys.exit(2)
    return texts


def main():
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    texts = edited_sources()
    if sys.argv[1] != "--check":
        copy = Path(sys.argv[1]).resolve()
        shutil.copytree(HOME, copy, symlinks=True, ignore=shutil.ignore_patterns(".git", "target", "node_modules"))
        for file, text in texts.items():
            (copy / file).write_text(text)
        sys.exit(2 if subprocess.run([copy / "bin/mvn", "-q", "-Dquick", "-pl", ":tallymark-cli", "-am", "package"], cwd=copy).returncode else 0)


if __name__ == "__main__":
    main()
