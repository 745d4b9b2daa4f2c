/** Speaks Tallymark's HTTP interface. */
package dev.tallymark.client;
