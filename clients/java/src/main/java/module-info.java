/** A client of a Bastion cell. */
module io.github.tallowmere.bastion {
  requires java.net.http;

  exports io.github.tallowmere.bastion;
}
