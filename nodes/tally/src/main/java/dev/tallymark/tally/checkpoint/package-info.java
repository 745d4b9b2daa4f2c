/** How the engines of a twin lie in its checkpoints and its files. */
package dev.tallymark.tally.checkpoint;
