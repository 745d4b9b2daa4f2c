package dev.tallymark.bench.programs;

import java.util.Map;

/**
 * One analyst's program, and the same question in SQL.
 *
 * @param constants by their names in the shape, as they are written in the source
 */
public record Program(
    String name, Shape shape, Map<String, String> constants, String source, String query) {}
