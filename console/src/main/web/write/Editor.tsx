import {
  acceptCompletion,
  autocompletion,
  closeBrackets,
  closeBracketsKeymap,
} from "@codemirror/autocomplete";
import { defaultKeymap, history, historyKeymap, isolateHistory } from "@codemirror/commands";
import { bracketMatching } from "@codemirror/language";
import { lintGutter, lintKeymap } from "@codemirror/lint";
import { highlightSelectionMatches, searchKeymap } from "@codemirror/search";
import {
  EditorView,
  highlightActiveLine,
  keymap,
  lineNumbers,
  placeholder,
} from "@codemirror/view";
import { type Ref, useEffect, useImperativeHandle, useRef } from "react";
import type { Analysis, Schema } from "../api/types";
import { completionFrom } from "./completion";
import { colours, rules } from "./language";
import { ruleMarks, showAnalysis } from "./marks";

export type EditorHandle = { replace(text: string): void; select(from: number, to: number): void };

type Props = {
  ref: Ref<EditorHandle>;
  schema: Schema;
  initial: string;
  onChange: (text: string) => void;
  /** Of the present text, if there is one yet. */
  analysis?: Analysis;
};

export function Editor({ ref, schema, initial, onChange, analysis }: Props) {
  const parent = useRef<HTMLDivElement>(null);
  const view = useRef<EditorView>(null);

  useEffect(() => {
    const nonce = document.querySelector<HTMLMetaElement>("meta[property=csp-nonce]")?.nonce ?? "";
    const made = new EditorView({
      parent: parent.current!,
      doc: initial,
      extensions: [
        EditorView.cspNonce.of(nonce),
        EditorView.contentAttributes.of({ "aria-label": "Program" }),
        EditorView.lineWrapping,
        EditorView.updateListener.of(
          (update) => update.docChanged && onChange(update.state.doc.toString()),
        ),
        lintGutter(),
        lineNumbers(),
        history(),
        bracketMatching(),
        closeBrackets(),
        highlightActiveLine(),
        highlightSelectionMatches(),
        placeholder("Write rules here, or start from an example."),
        autocompletion({ override: [completionFrom(schema)], icons: false }),
        keymap.of([
          { key: "Tab", run: acceptCompletion },
          ...closeBracketsKeymap,
          ...defaultKeymap,
          ...historyKeymap,
          ...searchKeymap,
          ...lintKeymap,
        ]),
        rules,
        colours,
        ruleMarks,
      ],
    });
    view.current = made;
    return () => made.destroy();
    // From here on the editor owns the text.
  }, [schema]);

  useEffect(() => {
    if (analysis) showAnalysis(view.current!, analysis);
  }, [analysis]);

  useImperativeHandle(ref, () => ({
    replace(insert) {
      const editor = view.current!;
      editor.dispatch({
        changes: { from: 0, to: editor.state.doc.length, insert },
        annotations: isolateHistory.of("full"),
      });
      editor.focus();
    },
    select(anchor, head) {
      const editor = view.current!;
      if (head <= editor.state.doc.length)
        editor.dispatch({ selection: { anchor, head }, scrollIntoView: true });
      editor.focus();
    },
  }));

  return <div className="editor" ref={parent} />;
}
