/** Finds how long a plan keeps rows for single facts away from their depots, and limits that. */
package dev.tallymark.analyzer.offsite;
