/**
 * The inputs that the programs of one twin share: arrangements, which the twin orders from the
 * depots and keeps once, and extracts, whose tuples it copies to each reader.
 */
package dev.tallymark.tally.arrange;
