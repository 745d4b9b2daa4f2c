/** Finds the few facts that a lookup is about, and runs the depots' stage of its plan on them. */
package dev.tallymark.depot.lookup;
