package org.shortfall.cluster;

/** The addresses by which nodes and clients at the site {@code from} reach the node {@code to}, in place of its own. */
public record Route(String from, String to, Address peer, Address client) {
    public Route {
        Checks.name("a route's 'from' site", from);
        Checks.name("a route's 'to' node", to);
        Checks.require(
                peer != null && client != null, "the route from " + from + " to " + to + " needs peer and client");
    }
}
