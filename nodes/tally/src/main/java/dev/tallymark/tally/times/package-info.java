/** The times by which tally nodes judge each other. */
package dev.tallymark.tally.times;
