/** The HTTP interface. */
package dev.tallymark.server.http;
