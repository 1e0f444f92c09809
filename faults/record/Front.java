import java.io.*;
import java.net.*;

/** Stands for a host name: each port goes to that port plus a shift. Arguments: the first shift, and the ports. A line of input is the next shift, for new connections. */
public class Front {
    static volatile int shift;

    public static void main(String[] args) throws Exception {
        shift = Integer.parseInt(args[0]);
        for (String arg : java.util.List.of(args).subList(1, args.length)) {
            ServerSocket server = new ServerSocket();
            server.setReuseAddress(true);
            server.bind(new InetSocketAddress("127.0.0.1", Integer.parseInt(arg)), 512);
            Thread.startVirtualThread(() -> {
                try {
                    while (true) { Socket in = server.accept(); Thread.startVirtualThread(() -> join(in, server.getLocalPort() + shift)); }
                } catch (IOException e) { e.printStackTrace(); }
            });
        }
        System.out.println("ready");
        BufferedReader lines = new BufferedReader(new InputStreamReader(System.in));
        for (String line; (line = lines.readLine()) != null; ) shift = Integer.parseInt(line);
    }

    static void join(Socket in, int port) {
        try (in; Socket out = new Socket("127.0.0.1", port)) {
            in.setTcpNoDelay(true); out.setTcpNoDelay(true);
            Thread.startVirtualThread(() -> { try (in; out) { in.getInputStream().transferTo(out.getOutputStream()); } catch (IOException e) {} });
            out.getInputStream().transferTo(in.getOutputStream());
        } catch (IOException e) {}
    }
}
