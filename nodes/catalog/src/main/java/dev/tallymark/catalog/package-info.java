/** Roster, programs, placement and tokens, on Raft. */
package dev.tallymark.catalog;
