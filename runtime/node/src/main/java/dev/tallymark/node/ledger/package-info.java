/** The ledger of what leaves a depot, as its site and the tally nodes store and exchange it. */
package dev.tallymark.node.ledger;
