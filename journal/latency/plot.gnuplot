# Draws latency.csv as latency.svg. Run it in this directory.
set terminal svg size 760,420 font "sans-serif,13" background "white"
set output "latency.svg"
set datafile separator ","
set xlabel "offered load, thousands of payments a second"
set ylabel "latency, ms"
set logscale y
set ytics (50, 100, 200, 500, 1000, 2000, 5000, 10000)
set yrange [30:*]
set grid
set key top left reverse Left
set style data linespoints
plot "latency.csv" skip 1 using ($1 / 1000):4 title "listed, p99" lc "#999999" lw 2 pt 5, \
     "" skip 1 using ($1 / 1000):3 title "verdict, p99" lc "#d55e00" lw 2 pt 9, \
     "" skip 1 using ($1 / 1000):2 title "verdict, p50" lc "#0072b2" lw 2 pt 7
