/** A fleet's configuration, and its directory on one machine. */
package dev.tallymark.server.config;
