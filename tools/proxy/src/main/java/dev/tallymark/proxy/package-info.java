/** Delays, reorders, duplicates, drops and corrupts messages between nodes. */
package dev.tallymark.proxy;
