import { useMutation } from "@tanstack/react-query";
import { Download, LoaderCircle } from "lucide-react";
import { programPath, text } from "../api/http";
import type { Relation } from "../api/types";
import { some } from "../format";
import { Notice } from "../ui/States";
import { allAnswers } from "./allAnswers";
import { csv, download } from "./csv";
import type { RowFilter } from "./filter";

/**
 * An export reads from the node, since the page may not have all the answers, or not yet.
 * `paused` is how many rows the page shows, while it is paused.
 */
export function useExport(program: string, relation: Relation, filter: RowFilter, paused?: number) {
  const save = useMutation({
    mutationFn: async () => {
      const readPage = (query: URLSearchParams) => text(`${programPath(program)}/rows?${query}`);
      const { answers, gaps } = await allAnswers(readPage, relation.name, filter.passes);
      download(`${relation.name}.csv`, csv(relation, answers));
      if (paused !== undefined && paused !== answers.length) {
        gaps.unshift(`Those are all so far, while this page is paused at ${some(paused, "row")}.`);
      }
      return gaps.length > 0
        ? `The export has ${some(answers.length, "row")}. ${gaps.join(" ")}`
        : "";
    },
  });
  return {
    button: (
      <button disabled={save.isPending || !!filter.problem} onClick={() => save.mutate()}>
        {save.isPending ? <LoaderCircle className="spin" /> : <Download />} Export CSV
      </button>
    ),
    notice: save.error ? (
      <Notice tone="bad">Nothing was exported. {save.error.message}</Notice>
    ) : (
      save.data && <Notice tone="warn">{save.data}</Notice>
    ),
  };
}
