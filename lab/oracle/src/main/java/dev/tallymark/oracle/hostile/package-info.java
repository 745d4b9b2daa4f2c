/** Programs that are written to cost a fleet as much as they can. */
package dev.tallymark.oracle.hostile;
