package dev.tallymark.analyzer.plan;

import java.util.List;

/**
 * What one engine runs. It computes for itself whatever follows from static relations and ticks.
 *
 * @param strata steps that feed each other are together, after all that feed them
 * @param stateless whether each fact can be evaluated alone and then forgotten. Such a stage keeps
 *     nothing, sends repeats as they come, and may be started anywhere in a depot's log.
 */
public record Stage(
    List<Table> tables, List<List<Step>> strata, List<Send> sends, boolean stateless) {}
