/**
 * A client of a Bastion cell: small files, locks, elections and groups. Begin with {@link
 * io.github.tallowmere.bastion.Client}.
 *
 * <p>It speaks the cell's JSON calls, and keeps no cache: for cached reads, run {@code bastion
 * agent}. Every class is safe for concurrent use unless it says otherwise. A call that fails throws
 * {@link io.github.tallowmere.bastion.BastionException}. A change whose thread is interrupted may
 * still take effect, though not twice.
 */
package io.github.tallowmere.bastion;
