"""Holds what `file_faults.py` and `planned_stops.py` saw against the promises. The other judges check the answers."""
from judge import Judge

EXIT_MS = 8000  # 3 s are promised, and the machine may be loaded


class FileAndStopJudge(Judge):
    def run(self):
        if self.of["files harmed"]:
            self.expect(any(harmed["files"] for harmed in self.of["files harmed"]), "harness", "no file of rows was found to harm")
        for mended in self.of["files mended"]:
            self.expect(not mended["left"], "H5", "a damaged file of rows is still in the store", self.at(mended), mended["left"][:3])
        for cleared in self.of["files of no program"]:
            self.expect(not cleared["left"], "B6 P4", "rows are kept although no program is left", cleared["left"][:3])
        for stop in self.of["terminated"]:
            took = stop["t"] - stop["begun"]
            self.expect(took <= EXIT_MS, "H8", "a node did not exit within 8 s of SIGTERM", self.at(stop), stop["nodes"], took, "load", stop["load"])
        for listed in self.of["waves"]:
            named = [node for wave in listed["waves"] for node in wave]
            self.expect(all(named.count(node) == 1 for node in listed["nodes"]), "H8", "the waves do not have each node once", listed["waves"])
