"""What programs mean at a few times, by `tallymark eval` of a trusted build. Results are kept, since they outlast the build under test."""

import csv
import functools
import hashlib
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from journeys import BEGIN, COLUMNS, HOUR, STATICS, Fact

HERE = Path(__file__).resolve().parent
SCHEMA = HERE.parents[3] / "examples/northgate/schema.dl"
PROCESSES = 3


def digest(thing: object) -> str:
    return hashlib.sha256(repr(thing).encode()).hexdigest()[:16]


def canonical(value: object) -> str:
    """A value as both a file and a JSON reply give it."""
    text = str(value)
    try:
        return text if text.lstrip("-").isdigit() or text[:1] not in "-0123456789" else f"{float(text):.12g}"
    except ValueError:
        return text


class Reference:
    """A question is (source, lateness, through): the rows that are final on the facts and closes up to that time."""

    def __init__(self, build: Path, cache: Path, facts: list[Fact]):
        self.build, self.facts, self.root = build, facts, cache / digest((facts, STATICS, str(build)))

    def inputs(self, lateness: int, through: int) -> Path:
        folder = self.root / f"facts-{lateness}-{through}"
        if not folder.exists():
            folder.mkdir(parents=True)
            counted = [fact for fact in self.facts if fact["at"] <= through and fact.lateness <= lateness]
            for name, rows in (STATICS | {stream: [fact.values for fact in counted if fact.stream == stream] for stream in COLUMNS}).items():
                (folder / f"{name}.facts").write_text("".join("\t".join(map(str, row)) + "\n" for row in rows))
        return folder

    def prepare(self, questions: list[tuple[str, int, int]]) -> None:
        lines = []
        for question in dict.fromkeys(questions):
            source, lateness, through = question
            folder = self.root / digest(question)
            if not (folder / "code").exists():
                folder.mkdir(parents=True, exist_ok=True)
                (folder / "p.dl").write_text(source)
                options = ["--schema", SCHEMA, "-F", self.inputs(lateness, through), "-D", folder, "--since", BEGIN - 240 * HOUR, "--through", through]
                lines.append("\t".join(map(str, [folder / "code", "eval", *options, folder / "p.dl"])))
        with ThreadPoolExecutor(PROCESSES) as pool:
            list(pool.map(self.evaluate, filter(None, (lines[i::PROCESSES] for i in range(PROCESSES)))))

    def evaluate(self, lines: list[str]) -> None:
        jobs = self.root / f"jobs-{digest(lines)}"
        jobs.write_text("\n".join(lines))
        script = '. "$0/bin/jdk.sh"; exec "$JAVA_HOME/bin/java" -XX:+UseSerialGC -Xmx1500m -cp "$0/tools/cli/target/tallymark.jar" "$@"'
        subprocess.run(["bash", "-c", script, self.build, HERE / "Evaluations.java", jobs], check=True, stderr=subprocess.DEVNULL)

    @functools.cache
    def rows(self, *question) -> set[tuple] | None:
        """None if the program is refused."""
        folder = self.root / digest(question)
        if (folder / "code").read_text() != "0":
            return None
        return {(file.stem, *map(canonical, row)) for file in folder.glob("*.csv") for row in csv.reader(file.read_text().splitlines(), delimiter="\t")}
