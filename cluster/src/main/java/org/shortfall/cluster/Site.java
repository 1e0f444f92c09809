package org.shortfall.cluster;

/**
 * A group of nodes that can go dark together, such as a data centre.
 *
 * @param preferred whether leadership should rest here when it can
 */
public record Site(String name, boolean preferred) {
    public Site {
        Checks.name("site", name);
    }
}
