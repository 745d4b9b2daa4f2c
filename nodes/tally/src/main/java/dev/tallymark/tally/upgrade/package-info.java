/** What becomes of the programs in a store that an older build wrote. */
package dev.tallymark.tally.upgrade;
