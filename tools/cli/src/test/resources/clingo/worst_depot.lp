missing(P, D, T / hour) :- under_way(P, D, T), not seen_again(P, T).
losing(D, W) :- missing(_, D, W).
losses(D, W, N) :- losing(D, W), N = #count { P : missing(P, D, W) }.
beaten(D, W) :- losses(D, W, N), losses(_, W, M), M > N.
#show row(W * hour, D, N) : losses(D, W, N), not beaten(D, W), (W + 1) * hour - 1 + day <= through.
