package quarry.peer.net;

import com.google.protobuf.ByteString;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import quarry.core.identity.Identity;
import quarry.core.kernel.Protocols;
import quarry.core.kernel.SlowSenderDetector;
import quarry.model.Malformed;
import quarry.peer.keys.Address;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Profile;
import quarry.peer.keys.TlsKey;
import quarry.wire.Charter;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.Frame;
import quarry.wire.MemberCertificate;

/**
 * A client's connection to one peer, for any number of threads. It uses the JDK's TLS, which starts
 * faster than Netty's. Whichever side has the newer charter gives it to the other.
 */
public final class ClientConnection implements AutoCloseable {
  private static final int MAX_DIALS = 4;

  /** Closing the TLS socket would wait for a frozen peer. */
  private record Dialled(Socket tcp, SSLSocket tls) implements Closeable {
    @Override
    public void close() throws IOException {
      tcp.close();
    }
  }

  private final Profile profile;
  private final Socket tcp;
  private final DataInputStream in;
  private final OutputStream out;
  private final Identity server;
  private final FrameDecoder decoder = FrameDecoder.forClient();
  private final SlowSenderDetector slowSenderDetector = new SlowSenderDetector();
  private final AtomicLong lastId = new AtomicLong();
  private final AtomicLong packetsRead = new AtomicLong();
  private final Map<Long, CompletableFuture<ClientReply>> calls = new ConcurrentHashMap<>();

  /** With {@code asksCharter}, it claims to have none, and so is sent the peer's. */
  private ClientConnection(
      Profile profile,
      Contact contact,
      Dialled sockets,
      Frame.Hello.Purpose purpose,
      boolean asksCharter)
      throws IOException {
    this.profile = profile;
    tcp = sockets.tcp();
    TlsKey key = profile.tlsKey();
    SSLSocket tls = sockets.tls();
    in = new DataInputStream(new BufferedInputStream(tls.getInputStream()));
    out = tls.getOutputStream();
    Greeter greeter =
        new Greeter(profile.identity(), key, profile.trust(), Protocols.OF_THIS_RELEASE);
    Frame.Builder hello = greeter.hello(purpose, contact.key()).toBuilder();
    if (asksCharter) {
      hello.getHelloBuilder().clearCharterSerial();
    }
    write(hello.build());
    Frame first = read();
    server =
        greeter.admit(first, greeter.identify(first.getHello(), tls.getSession()), contact.key());
    decoder.allowLargeFrames(new Budget(Packets.MAX_FRAME_BYTES));
    if (!asksCharter && greeter.isBehind(first.getHello())) {
      write(Frame.newBuilder().setCharter(profile.charter()).build());
    }
  }

  /**
   * Connects, and verifies that the peer belongs to the profile's cooperative.
   *
   * @throws Refused if either side will not deal with the other
   */
  public static ClientConnection open(Profile profile, Contact contact, Duration timeout)
      throws IOException {
    Dialled sockets = dial(profile, contact, timeout);
    try {
      ClientConnection connection =
          new ClientConnection(profile, contact, sockets, Frame.Hello.Purpose.CLIENT, false);
      sockets.tcp().setSoTimeout(0);
      Thread.ofPlatform().daemon().name("quarry-client").start(connection::readAnswers);
      return connection;
    } catch (IOException e) {
      sockets.close();
      throw e;
    }
  }

  /** The charter that a peer has, and then its rivals, all verified. */
  public record HeldCharters(
      Identity peer, List<Charter> charters, List<ByteString> otherRevoked, boolean areOnDisk) {}

  /** Neither side adopts the other's. */
  public static HeldCharters chartersAt(Profile profile, Contact contact, Duration timeout)
      throws IOException {
    try (Dialled sockets = dial(profile, contact, timeout)) {
      ClientConnection connection =
          new ClientConnection(profile, contact, sockets, Frame.Hello.Purpose.CLIENT, true);
      List<Charter> charters = new ArrayList<>(List.of(connection.read().getCharter()));
      var request =
          ClientRequest.newBuilder().setListRivals(ClientRequest.ListRivals.getDefaultInstance());
      connection.write(
          Frame.newBuilder().setCall(Frame.Call.newBuilder().setId(1).setRequest(request)).build());
      ClientReply.Rivals rivals = connection.read().getAnswer().getReply().getRivals();
      charters.addAll(rivals.getChartersList());
      charters.forEach(profile.trust().signatures()::verify);
      return new HeldCharters(
          connection.server, charters, rivals.getRevokedList(), !rivals.getUnsaved());
    } catch (Malformed e) {
      throw new IOException("the peer sent no sound charter: " + e.getMessage(), e);
    }
  }

  /** What the peer says is this member's latest certificate. It is not verified. */
  public static MemberCertificate renewalAt(Profile profile, Contact contact, Duration timeout)
      throws IOException {
    try (Dialled sockets = dial(profile, contact, timeout)) {
      return new ClientConnection(profile, contact, sockets, Frame.Hello.Purpose.RENEWAL, true)
          .read()
          .getRenewal();
    }
  }

  /**
   * A flooded peer closes the sockets that are slow to speak, as a JVM's first is. The next is
   * quick.
   */
  private static Dialled dial(Profile profile, Contact contact, Duration timeout)
      throws IOException {
    TlsKey key = profile.tlsKey();
    List<InetSocketAddress> addresses = contact.address().resolveAll();
    long deadlineMs = nowMs() + timeout.toMillis();
    for (int dials = 1; ; dials++) {
      Socket tcp = connect(addresses, Duration.ofMillis(deadlineMs - nowMs()));
      try {
        SSLSocket tls = secure(tcp, contact.address(), key);
        tls.startHandshake();
        return new Dialled(tcp, tls);
      } catch (IOException e) {
        tcp.close();
        if (dials == MAX_DIALS || nowMs() >= deadlineMs) {
          throw e;
        }
      }
    }
  }

  /** Tries each address, for its share of the time. */
  private static Socket connect(List<InetSocketAddress> addresses, Duration timeout)
      throws IOException {
    int timeoutMs = Math.clamp(timeout.toMillis(), 1, Integer.MAX_VALUE);
    for (int i = 0; ; i++) {
      Socket tcp = new Socket();
      try {
        tcp.setTcpNoDelay(true);
        tcp.setSoTimeout(timeoutMs);
        tcp.connect(addresses.get(i), Math.ceilDiv(timeoutMs, addresses.size()));
        return tcp;
      } catch (IOException e) {
        tcp.close();
        if (i == addresses.size() - 1) {
          throw e;
        }
      }
    }
  }

  public Identity server() {
    return server;
  }

  /** False once the connection has broken. A peer closes one that is silent for a minute. */
  public boolean isOpen() {
    return !tcp.isClosed();
  }

  public boolean sendsSlowly() {
    synchronized (slowSenderDetector) {
      return slowSenderDetector.isSlow(nowMs());
    }
  }

  /** Grows for as long as anything arrives. */
  public long packetsRead() {
    return packetsRead.get();
  }

  private static long nowMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  /** Sends the request. The future fails with an IOException if the connection breaks. */
  public CompletableFuture<ClientReply> send(ClientRequest request) {
    CompletableFuture<ClientReply> reply = new CompletableFuture<>();
    send(request, reply);
    return reply;
  }

  private void send(ClientRequest request, CompletableFuture<ClientReply> reply) {
    long id = lastId.incrementAndGet();
    calls.put(id, reply);
    try {
      write(
          Frame.newBuilder()
              .setCall(Frame.Call.newBuilder().setId(id).setRequest(request))
              .build());
    } catch (IOException e) {
      fail(e);
    }
  }

  /** Sends the request and waits. A timeout closes the connection, since the peer may be frozen. */
  public ClientReply call(ClientRequest request, Duration timeout) throws IOException {
    CompletableFuture<ClientReply> reply = new CompletableFuture<>();
    // Writing to a frozen peer blocks, so it happens on a thread that closing sets free.
    Thread.ofPlatform().daemon().start(() -> send(request, reply));
    try {
      return reply.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      throw new IOException("the connection to " + server + " broke", e);
    } catch (TimeoutException e) {
      close();
      throw new SocketTimeoutException(server + " did not answer in time");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  @Override
  public void close() {
    fail(new IOException("the connection is closed"));
  }

  private static SSLSocket secure(Socket tcp, Address address, TlsKey key) throws IOException {
    try {
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(
          new KeyManager[] {new OneKey(key)}, new TrustManager[] {new AnyCertificate()}, null);
      SSLSocket tls =
          (SSLSocket) context.getSocketFactory().createSocket(tcp, null, address.port(), true);
      tls.setEnabledProtocols(new String[] {"TLSv1.3"});
      // Without the optimising compiler, which commands go without, AES is five times slower.
      tls.setEnabledCipherSuites(new String[] {"TLS_CHACHA20_POLY1305_SHA256"});
      return tls;
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every JDK has TLS 1.3", e);
    }
  }

  private void write(Frame frame) throws IOException {
    Packets packets = new Packets(frame);
    synchronized (out) {
      while (packets.hasNext()) {
        out.write(packets.next().array());
      }
    }
  }

  private Frame read() throws IOException {
    try {
      while (true) {
        int header = in.readInt();
        byte[] body = new byte[FrameDecoder.bodyBytes(header)];
        in.readFully(body);
        packetsRead.incrementAndGet();
        Frame frame = decoder.accept(header, ByteBuffer.wrap(body));
        synchronized (slowSenderDetector) {
          slowSenderDetector.note(decoder.missingBytes(), nowMs());
        }
        if (frame != null) {
          return frame;
        }
      }
    } catch (EOFException e) {
      throw new IOException("the peer closed the connection", e);
    } catch (Malformed e) {
      throw new IOException("the peer sent nonsense: " + e.getMessage(), e);
    }
  }

  private void readAnswers() {
    try {
      while (true) {
        Frame frame = read();
        if (frame.hasCharter()) {
          adopt(frame.getCharter());
        } else if (frame.hasRefusal()) {
          throw Refused.from(frame.getRefusal());
        } else if (frame.hasAnswer()) {
          CompletableFuture<ClientReply> call = calls.remove(frame.getAnswer().getId());
          if (call != null) {
            call.complete(frame.getAnswer().getReply());
          }
        }
      }
    } catch (IOException e) {
      fail(e);
    }
  }

  private void adopt(Charter charter) {
    try {
      profile.adopt(charter);
    } catch (IOException readOnlyOrFull) {
      // The next peer offers it again, and a job can be followed without it.
    }
  }

  private void fail(IOException cause) {
    try {
      tcp.close();
    } catch (IOException e) {
      cause.addSuppressed(e);
    }
    calls.forEach((id, call) -> {
      calls.remove(id);
      call.completeExceptionally(cause);
    });
  }
}
