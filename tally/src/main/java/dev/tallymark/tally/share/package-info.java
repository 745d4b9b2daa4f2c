/** What the programs of a twin share, in front of their engines. */
package dev.tallymark.tally.share;
