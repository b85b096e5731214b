package io.github.tallowmere.bastion;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;

/** The bytes of a socket that never blocks, in TLS or not. Between calls every buffer is ready to be added to. */
final class Pipe {
  private static final int READ_SIZE = 32 << 10;

  private final SocketChannel socket;
  private final SSLEngine tls; // null in the clear
  private ByteBuffer in = ByteBuffer.allocate(0);
  private ByteBuffer out = ByteBuffer.allocate(0);
  private ByteBuffer sealedIn = ByteBuffer.allocate(0);
  private ByteBuffer sealedOut = ByteBuffer.allocate(0);
  private boolean ended;

  Pipe(SocketChannel socket, SSLEngine tls) {
    this.socket = socket;
    this.tls = tls;
  }

  /** Returns what has come, and has yet to be taken. */
  ByteBuffer in() {
    return in;
  }

  /** Returns what has yet to be sent, with room for so much more. */
  ByteBuffer out(int room) {
    out = withRoom(out, room);
    return out;
  }

  /** Returns whether the other end has closed. */
  boolean hasEnded() {
    return ended;
  }

  /** Reads once, so that no connection keeps the others waiting. It returns whether anything came. */
  boolean read() throws IOException {
    int count;
    if (tls == null) {
      in = withRoom(in, READ_SIZE);
      count = socket.read(in);
    } else {
      sealedIn = withRoom(sealedIn, READ_SIZE);
      count = socket.read(sealedIn);
      unseal();
    }
    ended |= count < 0;
    return count > 0;
  }

  /** Writes what the socket will take, and returns whether some is left. */
  boolean write() throws IOException {
    if (tls != null) {
      seal();
    }
    var bytes = (tls == null ? out : sealedOut).flip();
    try {
      if (bytes.hasRemaining()) {
        socket.write(bytes);
      }
      return bytes.hasRemaining();
    } finally {
      bytes.compact();
    }
  }

  private void unseal() throws IOException {
    sealedIn.flip();
    try {
      for (boolean more = sealedIn.hasRemaining(); more; ) {
        in = withRoom(in, tls.getSession().getApplicationBufferSize());
        var result = tls.unwrap(sealedIn, in);
        ended |= result.getStatus() == Status.CLOSED;
        boolean hasStepped = !ended && stepHandshake();
        more = result.getStatus() == Status.OK && (result.bytesConsumed() > 0 || hasStepped);
      }
    } finally {
      sealedIn.compact();
    }
  }

  /** Does what the handshake needs of this end, and returns whether it needed anything. */
  private boolean stepHandshake() throws IOException {
    boolean hasWorked = false;
    for (Runnable task = tls.getDelegatedTask(); task != null; task = tls.getDelegatedTask()) {
      task.run();
      hasWorked = true;
    }
    return tls.getHandshakeStatus() == HandshakeStatus.NEED_WRAP && seal() || hasWorked;
  }

  /** Returns whether it has made any record. */
  private boolean seal() throws IOException {
    int before = sealedOut.position();
    out.flip();
    try {
      while (out.hasRemaining() || tls.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
        sealedOut = withRoom(sealedOut, tls.getSession().getPacketBufferSize());
        var result = tls.wrap(out, sealedOut);
        if (result.getStatus() == Status.CLOSED) {
          throw new EOFException("TLS has ended");
        }
        if (result.bytesProduced() == 0) {
          break;
        }
      }
    } finally {
      out.compact();
    }
    return sealedOut.position() > before;
  }

  private static ByteBuffer withRoom(ByteBuffer buffer, int room) {
    if (buffer.remaining() >= room) {
      return buffer;
    }
    return ByteBuffer.allocate(2 * buffer.position() + room).put(buffer.flip());
  }
}
