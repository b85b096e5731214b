package io.github.tallowmere.bastion;

/** A call failed. Its {@link #kind} says why. */
public final class BastionException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Why a call failed. */
  public enum Kind {
    /** There is no such node. */
    NOT_FOUND,
    /** There is such a node already. */
    EXISTS,
    /** The path, or a part of it, is a file. */
    NOT_DIR,
    /** The path is a directory. */
    IS_DIR,
    /** The directory has children. */
    NOT_EMPTY,
    /** The node has another generation than the one required. */
    CONFLICT,
    /** The node is not the instance that was required. */
    GONE,
    /** Another holds the lock. */
    BUSY,
    /** The sequencer's grant no longer stands. */
    STALE,
    /** The input is malformed, or the addresses lead to another cell. */
    INVALID,
    /** The contents or the transaction are over a limit of size. */
    TOO_LARGE,
    /** An ACL forbids it, or a certificate was refused. */
    PERMISSION,
    /** A quota or one of the cell's limits forbids it. */
    LIMIT,
    /** The cell cannot read the file's contents. That may pass. */
    DAMAGED,
    /** No server answered in time. */
    UNAVAILABLE,
    /** A change may have taken effect, or may yet, but not twice. */
    UNKNOWN_OUTCOME,
    /** The session's lease has run out unconfirmed, so others may hold its locks. */
    JEOPARDY,
    /** The session has ended, and its locks and ephemeral files are lost. */
    EXPIRED,
    /** The client has been closed. */
    CLOSED,
    /** The lock has been released, or the term resigned. */
    RELEASED
  }

  /** Why the call failed. */
  private final Kind kind;

  /** Whether it may have had an effect. */
  private final boolean outcomeUnknown;

  BastionException(Kind kind, String message) {
    this(kind, message, null, kind == Kind.UNKNOWN_OUTCOME);
  }

  BastionException(Kind kind, String message, Throwable cause, boolean outcomeUnknown) {
    super(message, cause);
    this.kind = kind;
    this.outcomeUnknown = outcomeUnknown;
  }

  /** Returns why the call failed. */
  public Kind kind() {
    return kind;
  }

  /** Returns whether the change may have taken effect. If this is false it has not, and never will. */
  public boolean outcomeUnknown() {
    return outcomeUnknown;
  }

  BastionException inDoubt() {
    if (outcomeUnknown) {
      return this;
    }
    var doubtful = kind == Kind.UNAVAILABLE ? Kind.UNKNOWN_OUTCOME : kind;
    return new BastionException(doubtful, getMessage() + "; the change may have taken effect", getCause(), true);
  }

  /** Returns this error with the stack of the present thread. */
  BastionException rethrown() {
    return new BastionException(kind, getMessage(), getCause(), outcomeUnknown);
  }

  @Override
  public String toString() {
    return getClass().getName() + ": " + kind + ": " + getMessage();
  }
}
