/** Cuts, needs and flows: the arithmetic of finality, free of I/O. */
package dev.tallymark.seal;
