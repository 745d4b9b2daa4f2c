package dev.tallymark.language.core;

import java.util.Map;

/**
 * An {@code .input}, {@code .output} or {@code .printsize} of one relation. Only {@code eval} has
 * files. A relation may have several.
 *
 * @param options {@code IO} ({@code file}, or {@code stdout} for an output), {@code filename},
 *     {@code delimiter} and {@code headers} ({@code true} or {@code false}), where given
 */
public record Directive(Kind kind, String relation, Map<String, String> options, Span span) {
  public enum Kind {
    INPUT,
    OUTPUT,
    PRINT_SIZE
  }

  public String filename() {
    return options.getOrDefault("filename", relation + (kind == Kind.INPUT ? ".facts" : ".csv"));
  }

  public String delimiter() {
    return options.getOrDefault("delimiter", "\t");
  }

  /** Whether the first line names the columns. */
  public boolean headers() {
    return "true".equals(options.get("headers"));
  }

  public boolean toStandardOutput() {
    return "stdout".equals(options.get("IO"));
  }
}
