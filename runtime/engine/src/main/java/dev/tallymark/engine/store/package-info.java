/** Rows of 64-bit words, their indexes, and the symbols that they stand for. */
package dev.tallymark.engine.store;
