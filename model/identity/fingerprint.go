package main

// fingerprint hashes a state. It adds up the hashes of the members, and of each
// member's runs, so that states which differ only in their order are one.
func (m *model) fingerprint(s *state) uint64 {
	var sum uint64
	for i := range m.size {
		sum += s.members[i].hash()
	}
	for _, t := range s.terms[1 : m.terms+1] {
		sum = mix(sum ^ uint64(t.log) ^ uint64(t.commit)<<16)
	}
	return mix(sum ^ uint64(s.violation))
}

func (m *member) hash() uint64 {
	own := uint64(m.admittedBy) | uint64(m.changedBy)<<16
	own = own<<4 | uint64(m.vote)<<2 | bit(m.confirmed)<<1 | bit(m.bad)
	for _, p := range m.progress {
		own = own<<6 | uint64(p.match)<<2 | bit(p.echoed)<<1 | bit(p.lost)
	}
	runs := mix(m.runs[0].pack()) + mix(m.runs[1].pack())
	return mix(mix(mix(runs^own)^m.witness.pack()) ^ m.delayed.pack() ^ uint64(m.votedIn)<<40)
}

func (r *run) pack() uint64 {
	return uint64(r.admittedBy) | uint64(r.proof)<<16 | uint64(r.role)<<24 |
		uint64(r.term)<<32 | uint64(r.log)<<40 | bit(r.lost)<<48
}

func (r *reply) pack() uint64 {
	return uint64(r.from) | uint64(r.term)<<16 | uint64(r.index)<<24 | bit(r.lost)<<32 | bit(r.currentRound)<<33
}

func bit(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

// mix is the output function of SplitMix64, a bijection.
func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
