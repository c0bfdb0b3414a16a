# Moving work away from slow members

Status: in progress
