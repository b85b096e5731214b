/** A client of a Bastion cell. */
module io.github.tallowmere.bastion {
  exports io.github.tallowmere.bastion;
}
