/** Plays Northgate's traffic into a fleet, as its scanners would. */
package dev.tallymark.bench.play;
