/** Shards on twins, and the answers that they find. */
package dev.tallymark.tally;
