/** Runs a node on real sockets and disks. */
package dev.tallymark.server;
