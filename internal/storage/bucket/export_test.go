package bucket

var MaxPutBytes = &maxPutBytes
