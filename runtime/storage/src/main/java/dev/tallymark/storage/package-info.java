/** The store: rows and keys in write-once, mapped files. */
package dev.tallymark.storage;
