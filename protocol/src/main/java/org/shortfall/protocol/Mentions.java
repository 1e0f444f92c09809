package org.shortfall.protocol;

import java.util.ArrayList;
import java.util.List;
import org.shortfall.model.Limits;

/**
 * A site's word that a feed has named these instruments, in ticks or in an image, or that it has ceased to. A feed's
 * watermark vouches only for instruments that it names.
 *
 * @param instruments their ids, ascending
 */
public record Mentions(String feed, List<Integer> instruments) {
    public Mentions {
        instruments = List.copyOf(instruments);
    }

    public static void writeAll(List<Mentions> all, ByteWriter out) {
        out.varint(all.size());
        for (Mentions each : all) {
            out.string(each.feed).varint(each.instruments.size());
            int previous = 0;
            for (int id : each.instruments) {
                out.varint(id - previous);
                previous = id;
            }
        }
    }

    public static List<Mentions> readAll(ByteReader in) {
        List<Mentions> all = new ArrayList<>();
        for (int left = in.count("the number of feeds with mentions", in.remaining()); left > 0; left--) {
            String feed = Limits.name("feed", in.string());
            List<Integer> instruments = new ArrayList<>();
            int id = 0;
            for (int count = in.count("the number of mentions", in.remaining()); count > 0; count--) {
                id += in.count("the step to an instrument's id", Integer.MAX_VALUE - id);
                instruments.add(id);
            }
            all.add(new Mentions(feed, instruments));
        }
        return all;
    }
}
