/** Discloses blinded values to the tally nodes, and keeps the ledger of what leaves a depot. */
package dev.tallymark.depot.disclose;
