/**
 * How far back a program must read to give the answers after its start, and the guards that keep it
 * from answering out of a window that it has read in part. Also the rules by which a new version
 * catches up.
 */
package dev.tallymark.analyzer.lookback;
