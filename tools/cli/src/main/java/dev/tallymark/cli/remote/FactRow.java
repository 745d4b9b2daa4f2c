package dev.tallymark.cli.remote;

/** A row on its way to its depot. {@code line} counts from 1; {@code fact} is one line of JSON. */
record FactRow(String file, long line, String depot, String fact) {
  String place() {
    return file + ":" + line;
  }
}
