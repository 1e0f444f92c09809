package org.shortfall.cluster;

import org.jspecify.annotations.Nullable;

/** The addresses by which nodes and clients at the site {@code from} reach the node {@code to}, in place of its own. A witness has no client address. */
public record Route(
        String from, String to, Address peer, @Nullable Address client) {
    public Route {
        Checks.name("a route's 'from' site", from);
        Checks.name("a route's 'to' node", to);
        Checks.require(peer != null, "the route from " + from + " to " + to + " needs peer");
    }
}
