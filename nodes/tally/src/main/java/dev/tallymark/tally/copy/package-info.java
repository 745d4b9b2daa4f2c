/** How a node gets a twin, or the answers, from another (I4). */
package dev.tallymark.tally.copy;
