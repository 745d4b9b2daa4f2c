#!/usr/bin/env python3
"""Moves the modules from the root into five groups, and mends every path that names one.

It ran once, from the root of the repository. It changes no logic.
"""

import re
import subprocess
from pathlib import Path

GROUPS = {
    "compiler": "input language analyzer",
    "runtime": "seal engine node",
    "nodes": "depot tally catalog server",
    "tools": "cli client python connect console proxy monitoring release",
    "lab": "fakes oracle simulator bench workbench checks fuzz models flink",
}
PLACE = {name: f"{group}/{name}" for group, names in GROUPS.items() for name in names.split()}
NAMES = "|".join(PLACE)
START = r"(?:(?<![\w/.-])|(?<=\.\./)|(?<=\$root/)|(?<=\$root\"/))"
# `tally/twin/Twin` is a class and `console/write.png` a picture, so the next name must be in the folder.
CHILDREN = {name: {child.name for child in Path(name).iterdir()} | {"target", ""} for name in PLACE}


def git(*arguments: str) -> list[str]:
    return subprocess.check_output(["git", *arguments], text=True).splitlines()


def moved(match: re.Match[str]) -> str:
    name, child = match[1], match[2]
    return f"{PLACE[name]}/{child}" if child.rstrip(".") in CHILDREN[name] else match[0]


def by_artifact(match: re.Match[str]) -> str:
    return match[1] + ",".join(":tallymark-" + name for name in match[2].split(","))


def mended(file: str, text: str) -> str:
    text = re.sub(rf"(\]\((?:\.\./)*)({NAMES})\)", lambda link: f"{link[1]}{PLACE[link[2]]})", text)
    if file.startswith("journal/"):  # an entry keeps the paths of its day, but its links must work
        return re.sub(rf"(?<=\.\./)({NAMES})/([\w.@-]*)", moved, text) if file.endswith(".md") else text
    text = re.sub(rf"{START}(?!python/)({NAMES})/(?!\" \+)([\w.@-]*)", moved, text)
    text = re.sub(rf"(-pl(?: |\", \"))((?:{NAMES}|\$module)\b[a-z,]*)", by_artifact, text)
    text = re.sub(rf"(HOME\.resolve\(\"|home\"\), \")({NAMES})\"", lambda at: f'{at[1]}{PLACE[at[2]]}"', text)
    text = re.sub(rf"<module>({NAMES})<", lambda module: f"<module>{PLACE[module[1]]}<", text)
    if file.endswith("/pom.xml"):
        text = text.replace("  </parent>", "    <relativePath>../../pom.xml</relativePath>\n  </parent>")
    if file.startswith("console/"):
        text = text.replace("../examples/northgate", "../../examples/northgate")
    return text


def edit(file: str, before: str, after: str) -> None:
    (path,) = map(Path, git("ls-files", file))
    text = path.read_text()
    if before not in text:
        raise SystemExit(f"{path} does not have: {before}")
    path.write_text(text.replace(before, after))


def mend_depths() -> None:
    """The places that count folders, or make a path from a module's name."""
    edit("lab/bench/disclosure_wait.py", ".parent.parent /", ".parents[2] /")
    edit("lab/bench/eval/run", "$here/../..", "$here/../../..")
    edit("lab/checks/model.py", ".parent.parent", ".parents[2]")
    edit("lab/checks/promises/run.py", ".parents[2]", ".parents[3]")
    edit("lab/checks/campaigns/small_limits.py", ".parents[1]", ".parents[2]")
    edit(".ci/unlinted.txt", "\npython/", "\ntools/python/")
    edit("bin/lint", "*lab/checks/", "lab/checks/")
    edit("bin/tallymark", "$root/$module/", "$root/tools/$module/")
    edit("bin/tallymark", '"$root"/*/', '"$root"/*/*/')
    edit("bin/release", "$PWD/$module/", "$PWD/tools/$module/")
    edit("bin/release", "examples monitoring", "examples tools/monitoring")
    edit("*/BuildScriptsTest.java", "Files.list(HOME)", "Files.walk(HOME, 2)")
    edit("*/MutatedSystem.java", 'HOME.resolve(module + "/', 'folderOf(module).resolve("')
    edit("*/Mutant.java", 'HOME.resolve(module() + "/', 'folderOf(module()).resolve("')
    edit(
        "*/Mutant.java",
        "  static List<Mutant> read(",
        """  static Path folderOf(String module) {
    return Stream.of("compiler", "runtime", "nodes", "lab")
        .map(group -> HOME.resolve(group, module))
        .filter(Files::isDirectory)
        .findFirst()
        .orElseThrow();
  }

  static List<Mutant> read(""",
    )
    edit("*/Mutant.java", "stream.Collectors;\n", "stream.Collectors;\nimport java.util.stream.Stream;\n")


def main() -> None:
    for file in git("grep", "-Il", ""):
        text = Path(file).read_bytes().decode(errors="surrogateescape")
        Path(file).write_bytes(mended(file, text).encode(errors="surrogateescape"))
    for name, place in PLACE.items():
        Path(place).parent.mkdir(exist_ok=True)
        git("mv", name, place)
    Path("python").symlink_to(PLACE["python"])  # where the manual and a release have the package
    mend_depths()
    subprocess.run(["bin/mvn", "-q", "-T", "1C", "-Pflink", "spotless:apply"], check=True)
    git("add", "--all")


if __name__ == "__main__":
    main()
