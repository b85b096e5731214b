package io.github.tallowmere.bastion;

/**
 * What a Fence remembers of the grants that it has seen. A later grant proves that an earlier one has ended, unless both are shared.
 *
 * @param latest the one with the highest number, whole, since a number alone is easy to forge; null at first
 * @param exclusive the highest number of an exclusive grant
 */
record Marks(Sequencer latest, long exclusive) {
  static final Marks NONE = new Marks(null, 0);

  /** Returns whether these prove that s is of no grant that still stands. */
  boolean outrank(Sequencer s) {
    if (latest == null) {
      return false;
    }
    if (s.number() == latest.number()) {
      return !s.equals(latest); // the cell gives a number to one grant only
    }
    return s.shared() ? Long.compareUnsigned(s.number(), exclusive) <= 0 : s.compareTo(latest) < 0;
  }

  /** Returns the marks once s, which these do not outrank, has been seen. */
  Marks after(Sequencer s) {
    return new Marks(latest == null || s.compareTo(latest) > 0 ? s : latest, s.shared() ? exclusive : s.number());
  }
}
