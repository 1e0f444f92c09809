package org.shortfall.cluster;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.net.InetSocketAddress;

/** A host and port, written {@code host:port}. The host is looked up anew for each connection. */
public record Address(String host, int port) {
    public Address {
        Checks.host("an address", host);
        Checks.port("the port of " + host, port);
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static Address parse(String text) {
        Checks.require(text.matches(".+:\\d{1,5}"), "'" + text + "' is not of the form host:port");
        int colon = text.lastIndexOf(':');
        return new Address(
                text.substring(0, colon).replaceAll("^\\[|]$", ""), Integer.parseInt(text.substring(colon + 1)));
    }

    public boolean isLoopback() {
        return host.equals("localhost") || host.equals("::1") || host.matches("127(\\.\\d{1,3}){3}");
    }

    /** Looks the host up, which may block. */
    public InetSocketAddress resolve() {
        return new InetSocketAddress(host, port);
    }

    @JsonValue
    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
