package dev.tallymark.tally.arrange;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.node.link.RowSelection.Filter;

/** The rows and values of a table, from a clock on. */
record Demand(TableRows table, long since) {
  ArrangementSpec spec() {
    return table.spec();
  }

  Filter filterIn(ArrangementSpec arrangement) {
    return new Filter(table.equalities(), since, Filter.unread(spec(), arrangement));
  }
}
