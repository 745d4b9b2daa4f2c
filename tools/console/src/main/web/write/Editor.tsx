import {
  acceptCompletion,
  autocompletion,
  closeBrackets,
  closeBracketsKeymap,
} from "@codemirror/autocomplete";
import {
  defaultKeymap,
  history,
  historyField,
  historyKeymap,
  isolateHistory,
} from "@codemirror/commands";
import { bracketMatching } from "@codemirror/language";
import { lintGutter, lintKeymap } from "@codemirror/lint";
import { highlightSelectionMatches, searchKeymap } from "@codemirror/search";
import { EditorState } from "@codemirror/state";
import {
  EditorView,
  highlightActiveLine,
  keymap,
  lineNumbers,
  placeholder,
} from "@codemirror/view";
import { type Ref, useEffect, useImperativeHandle, useRef } from "react";
import type { Analysis, Schema } from "../api/types";
import { useRemembered } from "../ui/useRemembered";
import { completionFrom } from "./completion";
import { colours, rules } from "./language";
import { ruleMarks, showAnalysis } from "./marks";

export type EditorHandle = {
  replace(text: string): void;
  select(from: number, to: number): void;
};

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
  const [left, setLeft] = useRemembered<{ doc: string } | undefined>("editor", undefined);

  useEffect(() => {
    const nonce = document.querySelector<HTMLMetaElement>("meta[property=csp-nonce]")?.nonce ?? "";
    const config = {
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
    };
    // Undo goes on from where the page was left.
    const saved = { history: historyField };
    const state =
      left?.doc === initial
        ? EditorState.fromJSON(left, config, saved)
        : EditorState.create(config);
    const made = new EditorView({ parent: parent.current!, state });
    view.current = made;
    return () => {
      setLeft(made.state.toJSON(saved));
      made.destroy();
    };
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
