/** Sign-in by an identity provider, and the audit log. */
package dev.tallymark.server.access;
