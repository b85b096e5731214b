package io.github.tallowmere.bastion;

/**
 * Who may use a node. Each name is that of a list in /acl, or "*" for everyone, or empty for administrators alone.
 *
 * @param read who may read, list and watch it
 * @param write who may write, delete and lock it, and create in it
 * @param change who may set these names
 */
public record Acl(String read, String write, String change) {}
