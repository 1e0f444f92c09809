# Draws docs/images/{load,failover,scaling}.png from the figures beside this file: cd docs/plots && gnuplot draw.gp
set datafile separator ','
set datafile columnheaders
set datafile missing NaN
set terminal pngcairo size 900,420 font 'sans,11'
set grid
set key top left
set style data linespoints
set for [i=1:4] linetype i linewidth 2 pointtype 7 pointsize 0.7 linecolor rgb word('#0b5cad #d1791b #2e8b57 #888888', i)

set output '../images/load.png'
set logscale xy
set xrange [90:3300]
set xtics (100, 200, 400, 700, 1000, 2000, 3000)
set xlabel 'Thousand fills a second offered'
set ylabel "p99 at the leader's site, ms"
plot 'load.csv' using 1:2 title 'Shortfall: fill to answer', \
     '' using 1:3 title 'Aeron Cluster: ack only', \
     '' using 1:4 title 'SOFAJRaft: ack only', \
     '' using 1:5 title 'Shortfall on other machines, with faster links'
unset logscale
set xtics autofreq

set output '../images/failover.png'
set key bottom right
set xrange [*:*]
set yrange [0:*]
set xlabel "Milliseconds from the last acknowledgement before the leader's site went dark"
set ylabel 'Fills acknowledged in 20 ms'
set key top right
plot 'failover.csv' using 1:2 with steps title 'The other metro site', '' using 1:3 with steps title 'The far site'

set output '../images/scaling.png'
set key top left
set xrange [0:11]
set xtics (1, 2, 4, 10)
set xlabel 'Nodes at each site'
set ylabel 'Million fills a second'
plot 'scaling.csv' using 1:($2 / 1e6) title 'Most acknowledged', \
     '' using 1:($3 / 1e6) title 'Most with p99 under 50 ms', \
     2.481 * x with lines linetype 4 dashtype 2 title 'Linear'
