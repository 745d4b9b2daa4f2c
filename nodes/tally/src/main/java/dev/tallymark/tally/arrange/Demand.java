package dev.tallymark.tally.arrange;

import dev.tallymark.analyzer.plan.ArrangementSpec;

/** The rows and values of a table, from a clock on. */
record Demand(ArrangementSpec table, long since) {}
