/**
 * Reads facts, tables, times and settings. Input is read as it was meant, or refused with its line
 * and the cause. No message quotes a value, since any value may be private.
 */
package dev.tallymark.input;
