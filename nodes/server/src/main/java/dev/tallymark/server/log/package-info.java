/** What a process logs. */
package dev.tallymark.server.log;
